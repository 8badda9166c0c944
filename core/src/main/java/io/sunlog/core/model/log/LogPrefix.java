package io.sunlog.core.model.log;

import io.sunlog.core.model.quorum.QuorumConfiguration;
import java.util.List;

/** What the protocol needs to know of the entries that a snapshot replaces. */
public record LogPrefix(
    LogPosition position, long logTimeMillis, QuorumConfiguration quorums, List<Grant> grants) {}
