package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.ElectionState;
import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that one start of a replica remembers its peers' marks. Without this check, a replica that
 * forgot them would look like the one rollback that is outside the fault model.
 */
final class PeerWatermarkMonitor {
  /** Marks are saved every second. Heartbeats count only the time in which a save is possible. */
  private static final int HEARTBEATS_UNTIL_SAVED = 15;

  private record Save(long writeSequence, Map<Integer, DurableWatermark> marks) {}

  private final DiskMonitor disk;
  private final Map<Integer, DurableWatermark> knownMarks;
  private final ArrayDeque<Map<Integer, DurableWatermark>> marksAtHeartbeats = new ArrayDeque<>();
  private final ArrayDeque<Save> saves = new ArrayDeque<>();
  private DurableWatermark lastReceivedMark = DurableWatermark.NONE;
  private ElectionState lastElectionState = ElectionState.NONE;
  private Epoch lastEpoch = Epoch.NONE;
  private long lastTerm;
  private long submittedSequence;
  private long completedSequence;

  PeerWatermarkMonitor(DiskMonitor disk) {
    this.disk = disk;
    knownMarks = new HashMap<>(disk.getSavedPeerWatermarks());
  }

  void observeReceivedHeartbeat(Message.Heartbeat heartbeat) {
    lastReceivedMark = heartbeat.mark();
  }

  /** A reply is sent in the step that receives its heartbeat. */
  void observeSentReply(int peer, DurableWatermark reportedMark) {
    DurableWatermark requiredMark =
        knownMarks.merge(
            peer,
            lastReceivedMark,
            (known, received) -> received.isAfter(known) ? received : known);
    if (requiredMark.isAfter(reportedMark)) {
      throw new InvariantViolation(
          Kind.PEER_MARK_FORGOTTEN,
          "a replica that has seen %s of replica %d reports %s"
              .formatted(requiredMark, peer, reportedMark));
    }
  }

  void observeSentHeartbeat(int recipients, Message.Heartbeat heartbeat) {
    // A heartbeat that answers a peer's start, or reports a change at once, is not periodic.
    boolean periodic =
        Integer.bitCount(recipients) > 1
            && heartbeat.election().equals(lastElectionState)
            && heartbeat.epoch().equals(lastEpoch)
            && heartbeat.term() == lastTerm;
    lastEpoch = heartbeat.epoch();
    lastElectionState = heartbeat.election();
    lastTerm = heartbeat.term();
    if (periodic && !heartbeat.diskStalled()) {
      marksAtHeartbeats.addLast(Map.copyOf(knownMarks));
      if (marksAtHeartbeats.size() > HEARTBEATS_UNTIL_SAVED) {
        saves.addLast(new Save(submittedSequence, marksAtHeartbeats.removeFirst()));
        observeCompletedWrite(completedSequence);
      }
    }
  }

  void observeSubmittedWrite(long sequence) {
    submittedSequence = sequence;
  }

  void observeCompletedWrite(long sequence) {
    completedSequence = sequence;
    while (!saves.isEmpty() && saves.getFirst().writeSequence() <= sequence) {
      disk.setSavedPeerWatermarks(saves.removeFirst().marks());
    }
  }
}
