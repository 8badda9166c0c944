package io.sunlog.core.tuning;

/**
 * What the controller proposes. The protocol moves toward it by safe steps.
 *
 * @param quorumReaders the set of gateways that should ask a read quorum first; the others ask the
 *     leader
 */
public record Plan(int leader, int replicationQuorum, int quorumReaders) {}
