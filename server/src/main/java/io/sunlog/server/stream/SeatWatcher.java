package io.sunlog.server.stream;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.inventory.Rejection;
import io.sunlog.server.translation.Responses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One seat stream. */
final class SeatWatcher extends Follower {
  /** Barriers are a second apart, so every second one causes a heartbeat. */
  private static final long HEARTBEAT_INTERVAL_NANOS = Duration.ofMillis(1500).toNanos();

  private static final long NO_STATES = -1;

  private final SeatTopic topic;

  /** The client's position until the first message, and then null. */
  private @Nullable ResumeToken resumeToken;

  private long index;

  /** The time of the last barrier before the last message. */
  private long confirmedNanos;

  private long sentNanos;

  SeatWatcher(SeatTopic topic, Context context, ResumeToken resumeToken) {
    super(topic, context);
    this.topic = topic;
    this.resumeToken = resumeToken;
  }

  @Override
  int sendUpdates() {
    SeatTopic.View view = topic.getView();
    if (view == null || !isAdmittedBy(view.confirmation())) {
      return 0;
    }
    if (view.snapshot().getResponse().getSeatUpdate().getStatesBytes().isEmpty()) {
      endAsAbsent(view.position().index());
      return 0;
    }
    if (getStreamIndex(view) < view.absentIndex()) {
      // The client's event is deleted, even if the view has a new one with its id.
      endAsAbsent(view.absentIndex());
      return 0;
    }
    List<StreamMessage> messages =
        selectMessages(view, resumeToken == null ? index : findResumeIndex(resumeToken, view));
    if (messages.isEmpty()) {
      if (resumeToken == null && !isHeartbeatDue(view)) {
        return 0;
      }
      messages = List.of(view.heartbeat());
    }
    int sentBytes = trySendMessages(messages);
    if (sentBytes > 0) {
      resumeToken = null;
      index = view.position().index();
      confirmedNanos = view.confirmation().timeNanos();
      sentNanos = System.nanoTime();
    }
    return sentBytes;
  }

  /** Returns the client's last index from a stream of this log, or else {@link Long#MAX_VALUE}. */
  private long getStreamIndex(SeatTopic.View view) {
    if (resumeToken == null) {
      return index;
    }
    return resumeToken.logTag().equals(view.position().logTag())
        ? resumeToken.index()
        : Long.MAX_VALUE;
  }

  /** A gateway's topic reaches its barriers late and irregularly, with its upstream's updates. */
  private boolean isHeartbeatDue(SeatTopic.View view) {
    long progressNanos = view.confirmation().timeNanos() - confirmedNanos;
    return progressNanos > 0
        && Math.max(progressNanos, System.nanoTime() - sentNanos) >= HEARTBEAT_INTERVAL_NANOS;
  }

  private void endAsAbsent(long absentIndex) {
    endStream(
        Response.newBuilder()
            .setOutcome(Outcome.OUTCOME_REJECTED)
            .setReason(Responses.formatName(Rejection.EVENT_NOT_FOUND))
            .setIndex(absentIndex)
            .build());
  }

  /** The view is past a barrier, so a later index is from another history. */
  private static long findResumeIndex(ResumeToken token, SeatTopic.View view) {
    boolean sameLog = token.logTag().isEmpty() || token.logTag().equals(view.position().logTag());
    return sameLog && token.index() > 0 && token.index() <= view.position().index()
        ? token.index()
        : NO_STATES;
  }

  private static List<StreamMessage> selectMessages(SeatTopic.View view, long clientIndex) {
    List<StreamMessage> messages = new ArrayList<>(2);
    long afterIndex = clientIndex;
    if (afterIndex < view.historyIndex()) {
      messages.add(view.snapshot());
      afterIndex = view.snapshot().getResponse().getIndex();
    }
    List<SeatTopic.Batch> batches = view.batches();
    int firstOffset = batches.size();
    while (firstOffset > 0 && batches.get(firstOffset - 1).index() > afterIndex) {
      firstOffset--;
    }
    for (int offset = firstOffset; offset < batches.size(); offset++) {
      messages.add(omitChangesThrough(afterIndex, batches.get(offset), view.position()));
    }
    return messages;
  }

  /** Only a position from another replica can be within a batch. */
  private static StreamMessage omitChangesThrough(
      long lastIndex, SeatTopic.Batch batch, ResumeToken position) {
    List<SeatChange> changes = batch.message().getResponse().getSeatUpdate().getChangesList();
    if (changes.getFirst().getIndex() > lastIndex) {
      return batch.message();
    }
    return SeatTopic.createMessage(
        position.withIndex(batch.index()),
        SeatUpdate.newBuilder()
            .addAllChanges(changes.stream().filter(each -> each.getIndex() > lastIndex).toList()));
  }
}
