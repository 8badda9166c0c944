package io.sunlog.core.tuning;

import java.util.List;

/**
 * What the controller proposes. The protocol moves toward it by safe steps.
 *
 * @param quorumReaders the set of gateways that should ask a read quorum first; the others ask the
 *     leader
 * @param revokedGrants the {@link OpenGrant#index} of each grant to revoke
 */
public record Plan(
    int leader,
    int replicationQuorum,
    int quorumReaders,
    List<GrantRequest> newGrants,
    List<Long> revokedGrants) {}
