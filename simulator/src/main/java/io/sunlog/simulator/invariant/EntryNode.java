package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An entry in the tree of all logs that ever existed. A node stands for the log that it ends. */
final class EntryNode {
  final LogPosition position;
  final @Nullable LogEntry entry;
  final QuorumConfiguration quorums;
  private final @Nullable EntryNode parent;

  /** The replicas that have ever held the entry durably while they were voters. */
  int durableReplicas;

  /** The term of the leader that first committed the entry. */
  long commitTerm;

  /** The true time of that commit. */
  long commitNanos;

  EntryNode(QuorumConfiguration initialQuorums) {
    position = LogPosition.ORIGIN;
    entry = null;
    parent = null;
    quorums = initialQuorums;
  }

  EntryNode(EntryNode parent, LogEntry entry, QuorumConfiguration quorums) {
    position = entry.getPosition();
    this.entry = entry;
    this.parent = parent;
    this.quorums = quorums;
  }

  /** Creates the node of a restored snapshot, which has no entry. */
  EntryNode(EntryNode origin, LogPosition position) {
    this.position = position;
    entry = null;
    parent = origin;
    quorums = origin.quorums;
  }

  long getIndex() {
    return position.index();
  }

  EntryNode getParent() {
    return Objects.requireNonNull(parent, "the origin has no parent");
  }

  /** Returns this log's entry at {@code index}, or its last entry if it is shorter. */
  EntryNode findAncestor(long index) {
    EntryNode node = this;
    while (node.getIndex() > index) {
      node = node.getParent();
    }
    return node;
  }

  EntryNode findCommonAncestor(EntryNode other) {
    EntryNode node = this;
    while (!other.contains(node)) {
      node = node.getParent();
    }
    return node;
  }

  boolean contains(EntryNode other) {
    return findAncestor(other.getIndex()).position.equals(other.position);
  }

  @Nullable Payload decodePayload() {
    return entry == null ? null : entry.decodePayload();
  }
}
