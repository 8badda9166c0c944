package io.sunlog.bench.monitor;

/** The choices of the controller at one time. */
public record ClusterState(String leader, int replicationQuorum, int readQuorum) {}
