package io.sunlog.core.state;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.state.durable.DiskView;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.MetadataView;
import io.sunlog.core.state.durable.TermView;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.state.peer.SlowReplicasView;
import org.jspecify.annotations.Nullable;

/**
 * Read-only views of the states that most parts of one replica use. A part that changes a state
 * gets that state's class from {@link MutableState}, as a parameter of its constructor.
 */
public record LocalState(
    LogView log,
    MetadataView metadata,
    DiskView disk,
    TermView terms,
    PeerView peers,
    FailureDetectorView detector,
    SlowReplicasView slowReplicas,
    DrainView drain,
    ElectionHistoryView elections) {
  /**
   * Returns the digest at {@code index} if that entry is cached, precedes the cache, or ends an
   * installed snapshot. Otherwise returns null.
   */
  public @Nullable EntryDigest findEntryDigest(long index) {
    // A recovery captures its snapshot at an index after the log's last entry.
    if (index < log.getBase().index() || index > log.getLastIndex()) {
      return null;
    }
    LogPosition position = log.getPosition(index);
    EntryDigest snapshotDigest = metadata.findSnapshotDigest(position);
    if (snapshotDigest != null) {
      return snapshotDigest;
    }
    if (index >= log.getFirstCachedIndex()) {
      return EntryDigest.computeDigest(position, log.getEntry(index));
    }
    LogEntry entry = log.getLastEvictedEntry();
    return entry != null
            && entry.getPosition().equals(position)
            && index > metadata.getUncomparedIndex()
        ? EntryDigest.computeDigest(position, entry)
        : null;
  }
}
