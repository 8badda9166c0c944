package io.sunlog.server.stream;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.server.translation.Responses;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The seat states of one event: a snapshot, and recent changes of about the snapshot's size. A
 * watcher that is further behind takes the snapshot, which is then the smaller message.
 */
final class SeatTopic extends Topic implements StreamSource.SeatListener {
  /** More changes in one interval are merged into at most one for each state. */
  static final int MAX_SEPARATE_CHANGES = 64;

  /** A changed seat costs about this many times as much as a seat of a snapshot. */
  private static final int BYTES_PER_CHANGED_SEAT = 8;

  private static final int BYTES_PER_CHANGE = 128;

  /** The letter of each {@link SeatState}, by its number. */
  private static final String STATE_LETTERS = "?fhsb";

  private final SeatBudget budget;
  private final List<SeatChange> pendingChanges = new ArrayList<>();
  private final ArrayDeque<Batch> history = new ArrayDeque<>();
  private byte[] states = {};
  private ResumeToken position = new ResumeToken(-1, "");
  private long historyIndex;
  private long historyBytes;
  private long absentIndex;
  private int budgetedSeatCount;
  private boolean reading;
  private boolean released;
  private @Nullable StreamMessage snapshot;
  private volatile @Nullable View view;

  /** The changes of one interval. {@code index} is that of the last. */
  record Batch(long index, StreamMessage message, int sizeBytes) {}

  /**
   * @param batches all changes after {@code historyIndex}, up to {@code position}
   * @param absentIndex the last index at which the event is known not to have existed, or 0
   * @param snapshot the states at {@code historyIndex} or later
   * @param heartbeat an update without changes
   */
  record View(
      ResumeToken position,
      long historyIndex,
      long absentIndex,
      List<Batch> batches,
      StreamMessage snapshot,
      StreamMessage heartbeat,
      Confirmation confirmation) {}

  SeatTopic(SeatBudget budget, Runnable timeoutRecorder) {
    super(timeoutRecorder);
    this.budget = budget;
  }

  static StreamMessage createMessage(ResumeToken token, SeatUpdate.Builder update) {
    return new StreamMessage(
        Responses.createOk()
            .setIndex(token.index())
            .setSeatUpdate(update.setResumeToken(token.formatToken()))
            .build());
  }

  /** Returns null until the event is loaded. */
  @Nullable View getView() {
    return view;
  }

  @Override
  public synchronized boolean tryStartRead(int seatCount) {
    reading = tryReserveSeats(Math.max(seatCount, budgetedSeatCount));
    return reading;
  }

  @Override
  public synchronized void finishRead() {
    reading = false;
    if (released) {
      releaseResources();
    }
  }

  @Override
  public synchronized void replaceStates(
      ResumeToken token, byte[] newStates, long baseIndex, List<SeatChange> changes) {
    if (!tryReserveSeats(Math.max(newStates.length, StreamSource.MIN_BUDGETED_SEATS))) {
      return;
    }
    // The indexes can fall when a restore has replaced a gateway's upstream log.
    if (newStates.length == 0) {
      absentIndex = token.index();
    } else if (absentIndex > token.index()) {
      absentIndex = 0;
    }
    states = newStates;
    position = token;
    pendingChanges.clear();
    pendingChanges.addAll(changes);
    clearHistory(baseIndex);
  }

  @Override
  public synchronized void applyChanges(List<SeatChange> changes, long index) {
    if (!released) {
      pendingChanges.addAll(changes);
      position = position.withIndex(index);
    }
  }

  @Override
  public synchronized void recordDeletion(long index) {
    absentIndex = Math.max(absentIndex, index);
  }

  @Override
  synchronized void releaseResources() {
    released = true;
    if (!reading) {
      var _ = budget.reserveSeats(-budgetedSeatCount);
      budgetedSeatCount = 0;
    }
  }

  @Override
  long getSourceIndex() {
    return position.index();
  }

  @Override
  boolean publishView(Confirmation reached, Confirmation awaited, long nowNanos) {
    View previous = view;
    boolean confirmed = previous == null || !previous.confirmation().equals(reached);
    if (!confirmed && snapshot != null && pendingChanges.isEmpty()) {
      return false;
    }
    if (!pendingChanges.isEmpty()) {
      addBatch();
    }
    // A new watcher's snapshot has every write that was acknowledged before its request.
    boolean admitsWatchers =
        confirmed
            && previous != null
            && requestedBarrierNumber > previous.confirmation().barrierNumber();
    // If the history is shorter than a rotation, every watcher may need the snapshot.
    boolean needsLatest =
        admitsWatchers || history.size() < FollowerGroup.PUBLICATIONS_PER_ROTATION;
    long requiredIndex =
        needsLatest && !history.isEmpty() ? history.getLast().index() : historyIndex;
    if (snapshot == null || snapshot.getResponse().getIndex() < requiredIndex) {
      var update = SeatUpdate.newBuilder().setStatesBytes(ByteString.copyFrom(states));
      snapshot = encodeMessage(createMessage(position, update.setAbsentIndex(absentIndex)));
    }
    view =
        new View(
            position,
            historyIndex,
            absentIndex,
            List.copyOf(history),
            snapshot,
            createMessage(position, SeatUpdate.newBuilder()),
            reached);
    return true;
  }

  /** Sets the reservation to {@code seatCount}, or ends the streams and returns false. */
  private boolean tryReserveSeats(int seatCount) {
    if (released) {
      return false;
    }
    Response refusal = budget.reserveSeats(seatCount - budgetedSeatCount);
    if (refusal != null) {
      releaseResources();
      endStreams(refusal);
      return false;
    }
    budgetedSeatCount = seatCount;
    return true;
  }

  private void addBatch() {
    BitSet changedSeats = new BitSet();
    boolean needsSnapshot = false;
    for (SeatChange change : pendingChanges) {
      needsSnapshot |= change.getSeatsCount() == 0;
      byte letter = (byte) STATE_LETTERS.charAt(change.getStateValue());
      for (int offset = 0; offset < change.getSeatsCount(); offset++) {
        states[change.getSeats(offset)] = letter;
        changedSeats.set(change.getSeats(offset));
      }
    }
    long index = pendingChanges.getLast().getIndex();
    List<SeatChange> changes =
        pendingChanges.size() > MAX_SEPARATE_CHANGES
            ? mergeChanges(changedSeats, index)
            : List.copyOf(pendingChanges);
    pendingChanges.clear();
    int sizeBytes = 0;
    for (SeatChange change : changes) {
      sizeBytes += BYTES_PER_CHANGE + BYTES_PER_CHANGED_SEAT * change.getSeatsCount();
    }
    if (needsSnapshot || sizeBytes > budgetedSeatCount) {
      clearHistory(index);
      return;
    }
    var update = SeatUpdate.newBuilder().addAllChanges(changes);
    history.addLast(
        new Batch(
            index, encodeMessage(createMessage(position.withIndex(index), update)), sizeBytes));
    historyBytes += sizeBytes;
    while (historyBytes > budgetedSeatCount) {
      Batch oldest = history.removeFirst();
      historyBytes -= oldest.sizeBytes();
      historyIndex = oldest.index();
    }
  }

  /** A seat that has returned to its state is named too: a watcher may resume between the two. */
  private List<SeatChange> mergeChanges(BitSet changedSeats, long index) {
    SeatChange.Builder[] byState = new SeatChange.Builder[STATE_LETTERS.length()];
    Arrays.setAll(byState, state -> SeatChange.newBuilder().setIndex(index).setStateValue(state));
    changedSeats.stream()
        .forEach(seat -> byState[STATE_LETTERS.indexOf(states[seat])].addSeats(seat));
    return Arrays.stream(byState)
        .filter(change -> change.getSeatsCount() > 0)
        .map(SeatChange.Builder::build)
        .toList();
  }

  private void clearHistory(long index) {
    history.clear();
    historyBytes = 0;
    historyIndex = index;
    snapshot = null;
  }
}
