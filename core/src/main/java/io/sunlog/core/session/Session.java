package io.sunlog.core.session;

import io.sunlog.core.log.ClientId;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One client's recent results. A session that a snapshot has captured is never modified. */
final class Session {
  /** The memory of a result besides its bytes. It is part of the replicated eviction rule. */
  private static final int RESULT_OVERHEAD_BYTES = 64;

  /** What executing one command at {@code index} returned. */
  record Result(long sequence, long commandHash, long index, byte[] bytes) {}

  private final long issueIndex;
  private final long randomBits;

  /** The number of the table's captures before this object was created. */
  private final long captureCount;

  /** The index of the client's last entry, which orders evictions. */
  private long lastUsedIndex;

  /** A lower sequence is never executed. */
  private long firstKeptSequence = 1;

  /** In [{@link #firstSlot}, {@link #endSlot}), in increasing order of sequence. */
  private @Nullable Result[] results;

  private int firstSlot;
  private int endSlot;

  // The sequence of the last result, or 0, and the counted size of all. With these two, a write
  // that follows only answered ones reads no earlier result, which would be a cache miss.
  private long lastSequence;
  private long resultBytes;

  Session(ClientId clientId, long captureCount) {
    this(clientId.issueIndex(), clientId.randomBits(), captureCount, new Result[1]);
  }

  private Session(long issueIndex, long randomBits, long captureCount, @Nullable Result[] results) {
    this.issueIndex = issueIndex;
    this.randomBits = randomBits;
    this.captureCount = captureCount;
    this.results = results;
  }

  Session copySession(long newCaptureCount) {
    Session copy =
        new Session(issueIndex, randomBits, newCaptureCount, copyResults(results.length));
    copy.lastUsedIndex = lastUsedIndex;
    copy.firstKeptSequence = firstKeptSequence;
    copy.endSlot = getResultCount();
    copy.lastSequence = lastSequence;
    copy.resultBytes = resultBytes;
    return copy;
  }

  ClientId getClientId() {
    return new ClientId(issueIndex, randomBits);
  }

  long getCaptureCount() {
    return captureCount;
  }

  long getLastUsedIndex() {
    return lastUsedIndex;
  }

  void setLastUsedIndex(long index) {
    lastUsedIndex = index;
  }

  long getFirstKeptSequence() {
    return firstKeptSequence;
  }

  long getResultBytes() {
    return resultBytes;
  }

  /** Reads the memory that {@link #addResult} changes, and returns an arbitrary value. */
  long prefetchResults() {
    return captureCount + resultBytes + results.length;
  }

  @Nullable Result findResult(long sequence) {
    int slot = findSlot(sequence);
    return slot < endSlot && getResult(slot).sequence() == sequence ? results[slot] : null;
  }

  /** Adds {@code result}, and drops those below {@code minSequence}, which does not exceed it. */
  void addResult(Result result, long minSequence) {
    if (minSequence > firstKeptSequence) {
      dropResultsBelow(minSequence);
    }
    reserveSlot();
    int slot = findSlot(result.sequence());
    if (slot < endSlot) {
      System.arraycopy(results, slot, results, slot + 1, endSlot - slot);
    }
    fillSlot(slot, result);
  }

  /** Returns the index of the result with the lowest sequence, or {@link Long#MAX_VALUE}. */
  long getFirstResultIndex() {
    return firstSlot == endSlot ? Long.MAX_VALUE : getResult(firstSlot).index();
  }

  /** Drops the leading results that were executed up to {@code index}. */
  void dropResultsThrough(long index) {
    while (firstSlot < endSlot && getResult(firstSlot).index() <= index) {
      dropResults(firstSlot + 1, getResult(firstSlot).sequence() + 1);
    }
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(issueIndex);
    output.writeLong(randomBits);
    output.writeLong(lastUsedIndex);
    output.writeLong(firstKeptSequence);
    output.writeInt(getResultCount());
    for (int slot = firstSlot; slot < endSlot; slot++) {
      Result result = getResult(slot);
      output.writeLong(result.sequence());
      output.writeLong(result.commandHash());
      output.writeLong(result.index());
      output.writeInt(result.bytes().length);
      output.write(result.bytes());
    }
  }

  /** Reads a session of a table that has not been captured. */
  static Session readFrom(DataInputStream input) throws IOException {
    Session session = new Session(new ClientId(input.readLong(), input.readLong()), 0);
    session.lastUsedIndex = input.readLong();
    session.firstKeptSequence = input.readLong();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      session.reserveSlot();
      session.fillSlot(
          session.endSlot,
          new Result(
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readNBytes(input.readInt())));
    }
    return session;
  }

  private void dropResultsBelow(long sequence) {
    dropResults(findSlot(sequence), sequence);
  }

  private void dropResults(int newFirstSlot, long newFirstKeptSequence) {
    boolean dropsAll = newFirstSlot == endSlot;
    for (; firstSlot < newFirstSlot; firstSlot++) {
      resultBytes = dropsAll ? 0 : resultBytes - getCountedBytes(getResult(firstSlot));
      results[firstSlot] = null;
    }
    firstKeptSequence = newFirstKeptSequence;
    if (dropsAll) {
      firstSlot = 0;
      endSlot = 0;
      lastSequence = 0;
    }
    if (results.length > 3 * getResultCount() + 4) {
      reallocateResults();
    }
  }

  private void reserveSlot() {
    if (endSlot == results.length) {
      reallocateResults();
    }
  }

  private void fillSlot(int slot, Result result) {
    results[slot] = result;
    endSlot++;
    lastSequence = Math.max(lastSequence, result.sequence());
    resultBytes += getCountedBytes(result);
  }

  private void reallocateResults() {
    int count = getResultCount();
    results = copyResults(count + count / 2 + 1);
    firstSlot = 0;
    endSlot = count;
  }

  private @Nullable Result[] copyResults(int capacity) {
    @Nullable Result[] copy = new Result[capacity];
    System.arraycopy(results, firstSlot, copy, 0, getResultCount());
    return copy;
  }

  private int getResultCount() {
    return endSlot - firstSlot;
  }

  private Result getResult(int slot) {
    return Objects.requireNonNull(results[slot]);
  }

  private static long getCountedBytes(Result result) {
    return RESULT_OVERHEAD_BYTES + (long) result.bytes().length;
  }

  /** Returns the slot of the first result whose sequence is at least {@code sequence}. */
  private int findSlot(long sequence) {
    if (sequence > lastSequence) {
      return endSlot;
    }
    if (sequence <= firstKeptSequence) {
      return firstSlot;
    }
    // Without gaps in the sequences no result is read, each of which would be a cache miss.
    if (lastSequence - firstKeptSequence + 1 == getResultCount()) {
      return firstSlot + (int) (sequence - firstKeptSequence);
    }
    int low = firstSlot;
    int high = endSlot;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getResult(middle).sequence() < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
