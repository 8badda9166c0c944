package io.sunlog.server.stream;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.server.network.MemoryAccount;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What a {@link StreamHub} needs of the cluster. No method blocks, and none calls a listener before
 * it returns. Any thread may call a listener, but its calls must not overlap.
 */
public interface StreamSource {
  /** An event counts as having at least this many seats, for the size of its history. */
  int MIN_BUDGETED_SEATS = 16 << 10;

  /** Starts a read barrier. An OK response's index covers every write acknowledged before now. */
  CompletableFuture<Response> submitBarrier();

  /**
   * Follows the seats of one event.
   *
   * @param resumeIndex the index after which the first watcher needs the changes, or 0. A source
   *     may ignore it, and that watcher then gets a snapshot
   */
  Subscription followSeats(String eventId, long resumeIndex, SeatListener listener);

  /** Follows the change feed from its present end. */
  Subscription followLog(LogListener listener);

  /**
   * Reads a page of the change feed without a barrier, for a follower that is not at its end.
   *
   * @param committedIndex the least index of an OK response
   * @param charge gets the size of the page, which the caller releases
   * @return the page, or empty if memory is short
   */
  CompletableFuture<Optional<Response>> readPage(
      ReadLogRequest request, long committedIndex, MemoryAccount.Charge charge);

  /** Its listener may still be called after {@link #cancel}. */
  interface Subscription {
    void cancel();

    /** Asks a source that reports its index only at intervals to report it now. */
    default void requestIndex() {}
  }

  /** The streams end unless the index of a listener reaches that of each barrier within 5 s. */
  interface Listener {
    /** Ends the streams with {@code failure}, which is not OK. */
    void endStreams(Response failure);
  }

  /** The first call is not {@link #applyChanges}. */
  interface SeatListener extends Listener {
    /**
     * Reserves the memory for a read of {@code seatCount} seats, or ends the streams and returns
     * false. The reservation outlasts a cancellation until {@link #finishRead}.
     */
    boolean tryStartRead(int seatCount);

    /** May overlap with other calls. */
    void finishRead();

    /**
     * Replaces the event's map, as of {@code token}, with {@code states} after {@code changes}.
     *
     * @param states one letter a seat, or none while the event does not exist. The listener takes
     *     the array
     * @param changes all those after {@code baseIndex}, in order. {@code states} may have any of
     *     them already
     */
    void replaceStates(ResumeToken token, byte[] states, long baseIndex, List<SeatChange> changes);

    /**
     * Adds all further changes up to {@code index}, which may be none. A change without seats sends
     * every watcher a snapshot.
     */
    void applyChanges(List<SeatChange> changes, long index);

    /** Notes that the event was absent at {@code index}, before the states that follow it. */
    void recordDeletion(long index);
  }

  interface LogListener extends Listener {
    /**
     * Adds the entries with consecutive indexes from {@code fromIndex}, which may be none. The
     * followers read any gap before them with {@link StreamSource#readPage}.
     */
    void appendEntries(long fromIndex, List<EncodedEntry> entries);
  }

  /**
   * An encoded {@link io.sunlog.api.v1.LogEntry}.
   *
   * @param keys those of the filters that select it
   * @param needsVersion2 whether a reader of feed version 1 must not get these {@code bytes}
   */
  record EncodedEntry(List<String> keys, boolean needsVersion2, ByteString bytes) {}
}
