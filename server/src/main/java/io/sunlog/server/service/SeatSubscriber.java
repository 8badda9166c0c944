package io.sunlog.server.service;

import io.sunlog.api.v1.SeatChange;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.inventory.Command;
import io.sunlog.server.stream.ResumeToken;
import io.sunlog.server.stream.StreamSource;
import io.sunlog.server.translation.SeatChangeTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes one event's changes to a listener. It reads the event at the start, and again after each
 * gap in the feed and each entry that does not list its changes.
 *
 * <p>The ranges of a read have different indexes. A change sets its seats whatever their states
 * were, so all changes from before the first range until after the last give an exact map.
 */
final class SeatSubscriber implements FeedTail.Subscriber {
  private final String eventId;
  private final String logTag;
  private final SeatLoader loader;
  private final StreamSource.SeatListener listener;
  private final Runnable wakeUp;
  private List<SeatChange> changes = new ArrayList<>();
  private long resumeIndex;

  /** During a read, {@link #changes} has all those after this index. */
  private long baseIndex;

  /** The index that the feed had passed when the read started. */
  private long readStartIndex;

  private @Nullable CompletableFuture<SeatLoader.Ranges> pendingRead;

  /** The changes from {@link #resumeIndex} to {@link #baseIndex}, for the first read. */
  private CompletableFuture<Optional<List<SeatChange>>> earlierChanges =
      CompletableFuture.completedFuture(Optional.empty());

  private int expectedSeatCount;
  private boolean ended;

  /** {@code wakeUp} causes a call of {@link #finishBatch}. */
  SeatSubscriber(
      String eventId,
      ResumeToken resumeToken,
      SeatLoader loader,
      StreamSource.SeatListener listener,
      Runnable wakeUp) {
    this.eventId = eventId;
    this.loader = loader;
    this.listener = listener;
    this.wakeUp = wakeUp;
    logTag = resumeToken.logTag();
    resumeIndex = resumeToken.index();
  }

  @Override
  public String getEventId() {
    return eventId;
  }

  @Override
  public void skipTo(long index) {
    if (baseIndex == 0 && pendingRead == null && resumeIndex > 0 && resumeIndex < index) {
      earlierChanges = loader.readChanges(eventId, resumeIndex, index);
      var _ = earlierChanges.thenRun(wakeUp);
    } else {
      resumeIndex = 0;
    }
    baseIndex = index;
    changes = new ArrayList<>();
    if (pendingRead == null && !ended) {
      startRead(index);
    }
  }

  @Override
  public void acceptEntry(AppliedEntry entry, @Nullable Command command) {
    long index = entry.entry().getIndex();
    List<SeatChange> added =
        SeatChangeTranslator.translateChanges(
            index, eventId, Objects.requireNonNull(command), entry.result());
    if (added == null) {
      finishBatch(index - 1);
      if (command instanceof Command.DeleteEvent) {
        listener.recordDeletion(index);
      }
      skipTo(index);
    } else if (!ended) {
      changes.addAll(added);
    }
  }

  @Override
  public void finishBatch(long index) {
    if (ended) {
      return;
    }
    if (pendingRead == null) {
      listener.applyChanges(changes, index);
      changes = new ArrayList<>();
    } else if (pendingRead.isDone() && earlierChanges.isDone()) {
      finishRead(pendingRead.join(), index);
    }
  }

  private void startRead(long index) {
    int seatCount = Math.max(expectedSeatCount, StreamSource.MIN_BUDGETED_SEATS);
    if (!listener.tryStartRead(seatCount)) {
      ended = true;
      return;
    }
    readStartIndex = index;
    pendingRead =
        loader.readRanges(eventId, seatCount).whenComplete((_, _) -> listener.finishRead());
    var _ = pendingRead.thenRun(wakeUp);
  }

  private void finishRead(SeatLoader.Ranges ranges, long index) {
    expectedSeatCount = ranges.seatCount();
    if (ranges.failure() != null) {
      ended = true;
      listener.endStreams(ranges.failure());
    } else if (ranges.seatCount() > ranges.states().length
        || baseIndex > Math.max(readStartIndex, ranges.minIndex())) {
      startRead(index);
    } else if (index >= ranges.maxIndex()) {
      if (resumeIndex > 0 && earlierChanges.join().isPresent()) {
        changes.addAll(0, earlierChanges.join().orElseThrow());
        baseIndex = resumeIndex;
      }
      if (ranges.creationIndex() > 0 && ranges.creationIndex() <= index) {
        listener.recordDeletion(ranges.creationIndex() - 1);
      }
      listener.replaceStates(new ResumeToken(index, logTag), ranges.states(), baseIndex, changes);
      pendingRead = null;
      resumeIndex = 0;
      earlierChanges = CompletableFuture.completedFuture(Optional.empty());
      changes = new ArrayList<>();
    }
  }
}
