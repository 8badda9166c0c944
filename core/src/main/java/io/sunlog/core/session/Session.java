package io.sunlog.core.session;

import io.sunlog.core.log.ClientId;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client's recent results. It is immutable, so that a snapshot can share it.
 *
 * @param lastUsedIndex the index of the client's last entry, which orders evictions
 * @param firstKeptSequence a lower sequence is never executed
 * @param results in increasing order of sequence
 * @param lastSequence that of the last result, or 0
 * @param resultBytes the counted size of the results. With these two, a write that follows only
 *     answered ones reads no earlier result, which would be a cache miss.
 */
record Session(
    ClientId clientId,
    long lastUsedIndex,
    long firstKeptSequence,
    Result[] results,
    long lastSequence,
    long resultBytes) {
  /** The memory of a result besides its bytes. It is part of the replicated eviction rule. */
  private static final int RESULT_OVERHEAD_BYTES = 64;

  /** What executing one command at {@code index} returned. */
  record Result(long sequence, long commandHash, long index, byte[] bytes) {}

  private Session(ClientId clientId, long lastUsedIndex, long firstKeptSequence, Result[] results) {
    this(
        clientId,
        lastUsedIndex,
        firstKeptSequence,
        results,
        results.length == 0 ? 0 : results[results.length - 1].sequence(),
        Arrays.stream(results).mapToLong(Session::getCountedBytes).sum());
  }

  static Session createEmpty(ClientId clientId) {
    return new Session(clientId, 0, 1, new Result[0]);
  }

  @Nullable Result findResult(long sequence) {
    if (sequence > lastSequence) {
      return null;
    }
    int slot = findSlot(sequence);
    return slot < results.length && results[slot].sequence() == sequence ? results[slot] : null;
  }

  Session withUse(long index) {
    return new Session(clientId, index, firstKeptSequence, results, lastSequence, resultBytes);
  }

  /** Adds {@code result}, and drops those below {@code minSequence}, which does not exceed it. */
  Session withResult(Result result, long minSequence) {
    long firstKept = Math.max(firstKeptSequence, minSequence);
    long keptBytes = resultBytes - getResultBytesBelow(firstKept) + getCountedBytes(result);
    long newLastSequence = Math.max(lastSequence, result.sequence());
    if (firstKept > lastSequence) {
      return new Session(
          clientId, result.index(), firstKept, new Result[] {result}, newLastSequence, keptBytes);
    }
    int firstSlot = findSlot(firstKept);
    int newSlot = findSlot(result.sequence());
    Result[] kept = new Result[results.length - firstSlot + 1];
    System.arraycopy(results, firstSlot, kept, 0, newSlot - firstSlot);
    kept[newSlot - firstSlot] = result;
    System.arraycopy(results, newSlot, kept, newSlot - firstSlot + 1, results.length - newSlot);
    return new Session(clientId, result.index(), firstKept, kept, newLastSequence, keptBytes);
  }

  /** Returns the index of the result with the lowest sequence, or {@link Long#MAX_VALUE}. */
  long getFirstResultIndex() {
    return results.length == 0 ? Long.MAX_VALUE : results[0].index();
  }

  /** Drops the leading results that were executed up to {@code index}. */
  Session withoutResultsThrough(long index) {
    int dropCount = 0;
    long keptBytes = resultBytes;
    while (dropCount < results.length && results[dropCount].index() <= index) {
      keptBytes -= getCountedBytes(results[dropCount++]);
    }
    return dropCount == 0
        ? this
        : new Session(
            clientId,
            lastUsedIndex,
            results[dropCount - 1].sequence() + 1,
            Arrays.copyOfRange(results, dropCount, results.length),
            dropCount == results.length ? 0 : lastSequence,
            keptBytes);
  }

  /** Returns the counted size of the results below {@code sequence}. */
  long getResultBytesBelow(long sequence) {
    if (sequence > lastSequence) {
      return resultBytes;
    }
    long sizeBytes = 0;
    for (int slot = findSlot(sequence) - 1; slot >= 0; slot--) {
      sizeBytes += getCountedBytes(results[slot]);
    }
    return sizeBytes;
  }

  static long getCountedBytes(Result result) {
    return RESULT_OVERHEAD_BYTES + (long) result.bytes().length;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(clientId.issueIndex());
    output.writeLong(clientId.randomBits());
    output.writeLong(lastUsedIndex);
    output.writeLong(firstKeptSequence);
    output.writeInt(results.length);
    for (Result result : results) {
      output.writeLong(result.sequence());
      output.writeLong(result.commandHash());
      output.writeLong(result.index());
      output.writeInt(result.bytes().length);
      output.write(result.bytes());
    }
  }

  static Session readFrom(DataInputStream input) throws IOException {
    ClientId clientId = new ClientId(input.readLong(), input.readLong());
    long lastUsedIndex = input.readLong();
    long firstKeptSequence = input.readLong();
    List<Result> results = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      results.add(
          new Result(
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readNBytes(input.readInt())));
    }
    return new Session(clientId, lastUsedIndex, firstKeptSequence, results.toArray(Result[]::new));
  }

  /** Returns the slot of the first result whose sequence is at least {@code sequence}. */
  private int findSlot(long sequence) {
    if (sequence > lastSequence) {
      return results.length;
    }
    // Without gaps in the sequences no result is read, each of which would be a cache miss.
    if (sequence <= firstKeptSequence || lastSequence - firstKeptSequence + 1 == results.length) {
      return (int) Math.max(0, sequence - firstKeptSequence);
    }
    int low = 0;
    int high = results.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (results[middle].sequence() < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
