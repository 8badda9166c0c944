package io.sunlog.core.state.durable;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import org.jspecify.annotations.Nullable;

/** The queries of the {@link Metadata}. */
public sealed interface MetadataView permits Metadata {
  int getReplicaCount();

  long getTerm();

  /** Returns the last term that this disk entered other than by the step of a recovery. */
  long getLastOrdinaryTerm();

  /** Returns the epoch to which this disk's log belongs, or {@link Epoch#NONE}. */
  Epoch getEpoch();

  boolean hasVotedForEpoch(long epochId);

  /** Returns the last term in which this disk took part in an election by all replicas. */
  long getUnanimousVoteTerm();

  /** Returns whether a bootstrap is known to be complete, so that this disk permits no other. */
  boolean isBootstrapConsumed();

  /** Returns whether the last leader to take over in this replica's log is this replica. */
  boolean hasOwnTail();

  /**
   * Returns the index through which a snapshot may have committed this replica's own entries
   * without a comparison of their content, or 0.
   */
  long getUncomparedIndex();

  @Nullable EntryDigest findSnapshotDigest(LogPosition position);

  /** Returns an index up to which the durable log was committed when this was last saved. */
  long getCommitIndex();

  /** Returns the last term that {@link Metadata#addTermBoundary} has recorded, or 0. */
  long getLastCommittedTerm();

  /** Returns the first recorded start of a term after {@code earlierTerm}, or the origin. */
  LogPosition findTermStartAfter(long earlierTerm);

  /** Returns the last recorded boundary of a term up to {@code maxTerm}, or the origin. */
  LogPosition findTermEnd(long maxTerm);

  /** Returns whether the disk was found empty, damaged or old, and has not rejoined since. */
  boolean isRejoinRequired();

  /** Returns whether the data directory was found to be a copy, and has not caught up since. */
  boolean isCopied();

  /** Returns the position up to which a rollback can have lost entries, or the origin. */
  LogPosition getRequiredPosition();

  /**
   * Returns the highest commit position that a heartbeat of the present epoch has reported, or the
   * origin.
   */
  LogPosition getWitnessedCommit();

  /** Returns the mark with which the disk is validated, or null while the replica is a voter. */
  @Nullable DurableWatermark getStartMark();

  /** Returns the mark of a disk with this metadata and a log that ends at {@code last}. */
  DurableWatermark getMark(LogPosition last);

  DurableWatermark getPeerWatermark(int peer);

  long getDiskCounter();
}
