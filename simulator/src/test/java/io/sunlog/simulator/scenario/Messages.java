package io.sunlog.simulator.scenario;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.TransferObject;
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

  static Predicate<Envelope> offers(Class<? extends TransferObject> type) {
    return hasType(Message.Offer.class, offer -> type.isInstance(offer.object()));
  }

  static Predicate<Envelope> fetches(Class<? extends TransferObject> type) {
    return hasType(Message.Fetch.class, fetch -> type.isInstance(fetch.object()));
  }

  static Predicate<Envelope> carriesChunkOf(Class<? extends TransferObject> type) {
    return hasType(Message.Chunk.class, chunk -> type.isInstance(chunk.object()));
  }

  static Predicate<Envelope> carriesEntry(Predicate<LogEntry> condition) {
    Predicate<List<LogEntry>> hasMatch =
        entries ->
            entries.stream().flatMap(entry -> entry.expandCommands().stream()).anyMatch(condition);
    return hasType(Append.class, append -> hasMatch.test(append.entries()))
        .or(hasType(Message.LogChunk.class, chunk -> hasMatch.test(chunk.entries())));
  }

  /** Matches the requests for a log's tail without a leader, on both of their lanes. */
  static Predicate<Envelope> requestsLogTail() {
    return hasType(Message.LogTailRequest.class).or(hasType(Message.LogFragmentRequest.class));
  }

  /** Matches the answers to {@link #requestsLogTail}. */
  static Predicate<Envelope> carriesLogTail() {
    return hasType(Message.LogTailChunk.class).or(hasType(Message.LogFragment.class));
  }

  static Predicate<Envelope> announcesCommitOf(long index) {
    return hasType(Append.class, append -> append.commitIndex() >= index);
  }

  /** Also matches the heartbeats, through which a witness learns of the commit. */
  static Predicate<Envelope> revealsCommitOf(long index) {
    return announcesCommitOf(index)
        .or(
            hasType(
                Message.Heartbeat.class, heartbeat -> heartbeat.commitPosition().index() >= index));
  }

  /** Ends each append before its first entry of {@code type}, as its size limit could. */
  static UnaryOperator<Message> truncateAppendsAt(Class<? extends Payload> type) {
    return message ->
        message instanceof Append append
            ? new Append(
                append.term(),
                append.takeoverIndex(),
                append.leading(),
                append.replyRequested(),
                append.previous(),
                append.entries().stream()
                    .takeWhile(
                        entry -> entry.hasCommands() || !type.isInstance(entry.decodePayload()))
                    .toList(),
                append.commitIndex(),
                append.quorumReaders())
            : message;
  }

  static Message.Heartbeat withEpoch(Message.Heartbeat heartbeat, Epoch epoch) {
    return new Message.Heartbeat(
        epoch,
        heartbeat.term(),
        heartbeat.sentNanos(),
        heartbeat.leader(),
        heartbeat.leaderLogTimeMillis(),
        heartbeat.voterState(),
        heartbeat.mark(),
        heartbeat.lastPosition(),
        heartbeat.commitIndex(),
        heartbeat.commitPosition(),
        heartbeat.bootstrapPermitted(),
        heartbeat.diskStalled(),
        heartbeat.electable(),
        heartbeat.serving(),
        heartbeat.slow(),
        heartbeat.leaderDistanceMillis(),
        heartbeat.bestPeer(),
        heartbeat.election(),
        heartbeat.roundTripMicros(),
        heartbeat.jitterMillis(),
        heartbeat.streamsId(),
        heartbeat.syncMicros(),
        heartbeat.feed(),
        heartbeat.stateDigest(),
        heartbeat.telemetry());
  }
}
