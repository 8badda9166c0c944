package io.sunlog.bench.cluster;

/** Identifies one link fault, so that it can be healed while other faults continue. */
public record LinkFault(long id) {}
