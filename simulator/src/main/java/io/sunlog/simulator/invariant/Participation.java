package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.LogPosition;
import java.util.Map;

/**
 * One act of a voter whose disk lacks state that it once held.
 *
 * @param subject the term, or the gateway of a {@link Kind#PROBE_REPLY}
 * @param startNanos the true time of the replica's start
 * @param contacts by peer, for those that have replied to this start
 */
record Participation(
    int replica,
    Kind kind,
    long subject,
    long startNanos,
    long timeNanos,
    EntryNode log,
    Map<Integer, Contact> contacts) {
  enum Kind {
    VOTE,
    PROBE_REPLY,
    /** An acknowledgement, a promise or a confirmation in a term before the lost one. */
    SUPPORT_OF_TERM
  }

  /**
   * What a peer has told the replica.
   *
   * @param reportedPosition the peer's most up-to-date last entry in its first reply, and in those
   *     before the replica's promotion
   * @param reportedTerm likewise, its highest term
   * @param lastPosition its last entry in its latest reply
   * @param commitPosition that of its last heartbeat before that reply
   */
  record Contact(
      LogPosition reportedPosition,
      long reportedTerm,
      LogPosition lastPosition,
      LogPosition commitPosition,
      long lastReplyNanos) {}
}
