package io.sunlog.simulator.scenario;

import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload.ClusterVersion;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.Message.Append;
import io.sunlog.core.message.VersionReport;
import io.sunlog.simulator.cluster.Envelope;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Predicates and rewriters for the simulated network's rules. */
final class Messages {
  private Messages() {}

  static Predicate<Envelope> isFrom(int... senders) {
    return envelope -> Arrays.stream(senders).anyMatch(sender -> sender == envelope.sender());
  }

  static Predicate<Envelope> isTo(int... recipients) {
    return envelope ->
        Arrays.stream(recipients).anyMatch(recipient -> recipient == envelope.recipient());
  }

  /** Matches the messages between {@code side} and the other replicas, in both directions. */
  static Predicate<Envelope> crossesBoundaryOf(int... side) {
    return envelope -> isFrom(side).test(envelope) != isTo(side).test(envelope);
  }

  static Predicate<Envelope> hasType(Class<? extends Message> type) {
    return envelope -> type.isInstance(envelope.message());
  }

  static <T extends Message> Predicate<Envelope> hasType(Class<T> type, Predicate<T> condition) {
    return hasType(type).and(envelope -> condition.test(type.cast(envelope.message())));
  }

  static Predicate<Envelope> carriesEntry(Predicate<LogEntry> condition) {
    Predicate<List<LogEntry>> hasMatch =
        entries ->
            entries.stream().flatMap(entry -> entry.expandCommands().stream()).anyMatch(condition);
    return hasType(Append.class, append -> hasMatch.test(append.entries()))
        .or(hasType(Message.LogChunk.class, chunk -> hasMatch.test(chunk.entries())));
  }

  /** Rewrites a heartbeat reply to that of a replica that supports only protocol 2. */
  static Message reportProtocol2(Message message) {
    return rewriteVersions(message, 2, UnaryOperator.identity());
  }

  /** Rewrites a heartbeat reply with the enabled protocol 2 to one with the enabled protocol 3. */
  static Message reportEnabledProtocol3(Message message) {
    return rewriteVersions(
        message,
        3,
        enabled ->
            enabled.protocol() == 2 ? new ClusterVersion(3, enabled.stateMachine()) : enabled);
  }

  private static Message rewriteVersions(
      Message message, int supportedProtocol, UnaryOperator<ClusterVersion> enabledRewriter) {
    if (!(message instanceof Message.HeartbeatReply reply)) {
      return message;
    }
    VersionReport versions = reply.versions();
    return new Message.HeartbeatReply(
        reply.requesterBootId(),
        reply.sentNanos(),
        reply.logTimeMillis(),
        reply.heapBytes(),
        new VersionReport(
            versions.software(),
            versions.minProtocol(),
            versions.dataDirectoryFormat(),
            versions.backupFormat(),
            new ClusterVersion(supportedProtocol, versions.supported().stateMachine()),
            enabledRewriter.apply(versions.enabled())),
        reply.disk(),
        reply.term(),
        reply.withholdingNanos(),
        reply.leaseNanos(),
        reply.renewedGrants(),
        0);
  }

  static Predicate<Envelope> announcesCommitOf(long index) {
    return hasType(Append.class, append -> append.commitIndex() >= index);
  }
}
