package io.sunlog.core.log;

import io.sunlog.core.quorum.QuorumConfiguration;

/** What the protocol needs to know of the entries that a snapshot replaces. */
public record LogPrefix(LogPosition position, long logTimeMillis, QuorumConfiguration quorums) {}
