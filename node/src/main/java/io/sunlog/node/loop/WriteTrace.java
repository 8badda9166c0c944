package io.sunlog.node.loop;

import io.sunlog.core.gateway.ChannelHost;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.state.ReplicaStatus;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/**
 * Emits a Flight Recorder event for each stage that a batch of writes passes on one replica, for
 * tools/time-table. Any thread may call it.
 *
 * <p>It is off unless the property {@value #PROPERTY} is true, because a leader emits about 10,000
 * events a second. Turn it on to find what writes wait for; see journal/where-the-time-goes.md.
 */
final class WriteTrace {
  static final String PROPERTY = "sunlog.traceWrites";
  static final String EVENT_NAME = "sunlog.WriteStage";

  /**
   * {@code peer} is the sender's index, the set of recipients, or the leader in a status.
   *
   * <table>
   *   <caption>The other fields</caption>
   *   <tr><th>stage<th>value<th>detail
   *   <tr><td>BATCH_*<td>batch number<td>command count
   *   <tr><td>PROPOSAL_*<td>batch number<td>gateway
   *   <tr><td>OWN_ENTRY<td>batch number<td>last index
   *   <tr><td>APPEND_*<td>last index<td>commit index
   *   <tr><td>WRITE_*<td>the write's sequence<td>last index, if submitted
   *   <tr><td>ACKNOWLEDGEMENT_*<td>durable index<td>
   *   <tr><td>HEARTBEAT_*<td>the sender's clock, which identifies it<td>
   *   <tr><td>STATUS<td>applied index<td>last index
   * </table>
   */
  @Name(EVENT_NAME)
  @StackTrace(false)
  static final class StageEvent extends Event {
    String stage = "";
    int peer;
    long value;
    long detail;
  }

  private final boolean enabled;
  private final int self;

  WriteTrace(boolean enabled, int self) {
    this.enabled = enabled;
    this.self = self;
  }

  void recordBatch(ChannelHost.BatchStage stage, long number, int commandCount) {
    if (enabled) {
      emitEvent("BATCH_" + stage, self, number, commandCount);
    }
  }

  void recordSentMessage(int recipients, Message message) {
    if (enabled) {
      recordMessage("_SENT", recipients, message);
    }
  }

  void recordReceivedMessage(int sender, Message message) {
    if (enabled) {
      recordMessage("_RECEIVED", sender, message);
    }
  }

  void recordDiskRequest(DiskRequest request) {
    if (enabled && request instanceof DiskRequest.Write write && !write.entries().isEmpty()) {
      emitEvent(
          "WRITE_SUBMITTED", self, write.sequence(), write.entries().getLast().getLastIndex());
      for (LogEntry entry : write.entries()) {
        CommandBatch batch = entry.getBatch();
        if (batch != null && batch.getOrigin().gateway() == self) {
          emitEvent("OWN_ENTRY", self, batch.getOrigin().number(), entry.getLastIndex());
        }
      }
    }
  }

  void recordDiskEvent(DiskEvent event) {
    if (enabled && event instanceof DiskEvent.Written(long sequence)) {
      emitEvent("WRITE_COMPLETED", self, sequence, 0);
    }
  }

  void recordStatus(ReplicaStatus status) {
    if (enabled) {
      emitEvent("STATUS", status.leader(), status.appliedIndex(), status.lastIndex());
    }
  }

  private static void recordMessage(String suffix, int peer, Message message) {
    switch (message) {
      case Message.Propose propose -> {
        for (Proposal proposal : propose.proposals()) {
          BatchOrigin origin = proposal.batch().getOrigin();
          emitEvent("PROPOSAL" + suffix, peer, origin.number(), origin.gateway());
        }
      }
      case Message.RelayedAppend relayed -> recordMessage(suffix, peer, relayed.append());
      case Message.Append append -> {
        long lastIndex =
            append.entries().isEmpty()
                ? append.previous().index()
                : append.entries().getLast().getLastIndex();
        emitEvent("APPEND" + suffix, peer, lastIndex, append.commitIndex());
      }
      case Message.AppendAccepted accepted ->
          emitEvent("ACKNOWLEDGEMENT" + suffix, peer, accepted.durableIndex(), 0);
      case Message.Heartbeat heartbeat ->
          emitEvent("HEARTBEAT" + suffix, peer, heartbeat.sentNanos(), 0);
      default -> {}
    }
  }

  private static void emitEvent(String stage, int peer, long value, long detail) {
    StageEvent event = new StageEvent();
    event.stage = stage;
    event.peer = peer;
    event.value = value;
    event.detail = detail;
    event.commit();
  }
}
