package io.sunlog.server.stream;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.translation.EncodedFields;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One {@code StreamLog} call. Near the feed's end it takes its pages from the topic, and elsewhere
 * from the source, one at a time. A page without entries is sent only as the result of a barrier.
 */
final class LogFollower extends Follower {
  /** New followers cause more barriers than the one each second, which need no page. */
  private static final long MIN_CONFIRMATION_INTERVAL_NANOS = Duration.ofMillis(750).toNanos();

  private static final int TARGET_PAGE_BYTES = 256 << 10;

  private final LogTopic topic;
  private final StreamSource source;
  private final MemoryAccount.Charge pageCharge;
  private ReadLogRequest nextRequest;
  private long committedIndex;
  private boolean reading;

  /** The barrier that the last page reported, or null before the first. */
  private Topic.@Nullable Confirmation reported;

  /** Whether a page has reached the index of that barrier. */
  private boolean reportedIndexReached;

  /** Whether memory was short, so that the next attempt waits for a barrier. */
  private boolean refused;

  LogFollower(LogTopic topic, Context context, StreamSource source, ReadLogRequest request) {
    super(topic, context);
    this.topic = topic;
    this.source = source;
    nextRequest = request;
    pageCharge = output.getAccount().createProcessingCharge();
  }

  @Override
  int sendUpdates() {
    LogTopic.View view = topic.getView();
    if (view == null || reading || !isAdmittedBy(view.confirmation())) {
      return 0;
    }
    Topic.Confirmation confirmation = view.confirmation();
    boolean due =
        reported == null
            || confirmation.timeNanos() - reported.timeNanos() >= MIN_CONFIRMATION_INTERVAL_NANOS
            || (!reportedIndexReached && !refused && view.nextIndex() > reported.index());
    long from = nextRequest.getFrom();
    if (!due && (refused || from >= view.nextIndex())) {
      return 0;
    }
    committedIndex = Math.max(committedIndex, Math.max(confirmation.index(), view.nextIndex() - 1));
    // Only the source can tell whether an index beyond the log is one of another history.
    if (from < view.getFirstIndex()
        || from > committedIndex + 1
        || view.needsConversion(nextRequest)) {
      readPage(due && !confirmation.equals(reported), confirmation);
      return 0;
    }
    Response page =
        view.selectEntries(nextRequest, TARGET_PAGE_BYTES).createResponse(committedIndex);
    return sendPage(Optional.of(page), due, confirmation);
  }

  private void readPage(boolean due, Topic.Confirmation confirmation) {
    reading = true;
    var _ =
        source
            .readPage(nextRequest, committedIndex, pageCharge)
            .whenComplete(
                (page, failure) ->
                    loop.executeAction(() -> finishRead(page, failure, due, confirmation)));
  }

  private void finishRead(
      Optional<Response> page,
      @Nullable Throwable failure,
      boolean due,
      Topic.Confirmation confirmation) {
    reading = false;
    pageCharge.setBytes(0);
    if (failure != null) {
      output.getAccount().failConnection(failure);
    } else if (page.isPresent() && page.get().getOutcome() != Outcome.OUTCOME_OK) {
      endStream(page.get());
    } else if (!isClosed()) {
      sendPage(page, due, confirmation);
    }
    if (topic.getFailure() != null) {
      loop.queueTask(this);
    }
  }

  private int sendPage(Optional<Response> page, boolean due, Topic.Confirmation confirmation) {
    boolean hasEntries = page.isPresent() && EncodedFields.hasEntries(page.get());
    int sentBytes = hasEntries ? trySendMessages(List.of(encodePage(page.get()))) : 0;
    refused = page.isEmpty() || (hasEntries && sentBytes == 0);
    Response result =
        refused
            ? new LogChunk.Page(nextRequest.getFrom(), 0, 0).createResponse(committedIndex)
            : page.get();
    if (due && sentBytes == 0) {
      output.sendMessages(List.of(encodePage(result)));
      sentBytes = result.getSerializedSize();
    }
    long nextIndex = result.getLogPage().getNextIndex();
    if (sentBytes > 0) {
      reported = due || reported == null ? confirmation : reported;
      reportedIndexReached = nextIndex > reported.index();
    }
    if (nextIndex != nextRequest.getFrom()) {
      nextRequest = nextRequest.toBuilder().setFrom(nextIndex).build();
      loop.queueTask(this);
    }
    committedIndex = result.getIndex();
    return sentBytes;
  }

  private static StreamMessage encodePage(Response page) {
    return new StreamMessage(EncodedFields.encodePage(page).build());
  }
}
