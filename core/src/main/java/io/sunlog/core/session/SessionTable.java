package io.sunlog.core.session;

import io.sunlog.core.host.Limits;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Executes each {@code (client id, sequence)} at most once. Only log entries change the table, so
 * it is the same on every replica.
 */
public final class SessionTable {
  private static final byte[] NO_RESULT = {};

  /** How a client's entry was applied, and the index of the execution that gave {@code result}. */
  public record Execution(AppliedEntry.Disposition disposition, long index, byte[] result) {}

  private final Limits limits;

  private final SessionIndex slotsById = new SessionIndex();

  /** The sessions by slot. A snapshot copies this array. */
  private final List<@Nullable Session> slots = new ArrayList<>();

  private final CRC32C upperHash = new CRC32C();
  private final CRC32 lowerHash = new CRC32();
  private long resultBytes;

  /** An unknown id issued at or before this index may be an evicted one. */
  private long highestEvictedIssueIndex = -1;

  public SessionTable(Limits limits) {
    this.limits = limits;
  }

  /** Applies the entry at {@code index}; {@code executor} runs only for a first execution. */
  public Execution applyCommand(
      long index, Payload.ClientCommand command, Supplier<byte[]> executor) {
    int slot = slotsById.useId(command.clientId());
    if (slot == SessionIndex.NO_SLOT) {
      if (command.clientId().issueIndex() <= highestEvictedIssueIndex) {
        return new Execution(AppliedEntry.Disposition.SESSION_EXPIRED, index, NO_RESULT);
      }
      slot = addSession(Session.createEmpty(command.clientId()));
    }
    Session session = Objects.requireNonNull(slots.get(slot));
    long commandHash = hashCommand(command.command());
    Execution execution = findEarlierExecution(session, index, command.sequence(), commandHash);
    if (execution != null) {
      slots.set(slot, session.withUse(index));
    } else {
      Session.Result result =
          new Session.Result(command.sequence(), commandHash, index, executor.get());
      long minSequence =
          Math.max(
              command.sequence() - limits.sessionWindow() + 1,
              Math.min(command.firstUnansweredSequence(), command.sequence()));
      resultBytes += Session.getCountedBytes(result) - session.getResultBytesBelow(minSequence);
      slots.set(slot, session.withResult(result, minSequence));
      execution = new Execution(AppliedEntry.Disposition.EXECUTED, index, result.bytes());
    }
    evictLeastRecentlyUsed();
    while (resultBytes > limits.maxSessionBytes()) {
      dropOldestResults(index);
    }
    return execution;
  }

  public Snapshot captureSnapshot() {
    List<@Nullable Session> capturedSlots = new ArrayList<>(slots);
    long capturedIssueIndex = highestEvictedIssueIndex;
    return output -> {
      List<Session> sessions =
          capturedSlots.stream()
              .filter(Objects::nonNull)
              .sorted(Comparator.comparingLong(Session::lastUsedIndex))
              .toList();
      output.writeLong(capturedIssueIndex);
      output.writeInt(sessions.size());
      for (Session session : sessions) {
        session.writeTo(output);
      }
    };
  }

  public static SessionTable restoreSnapshot(DataInputStream input, Limits limits)
      throws IOException {
    SessionTable table = new SessionTable(limits);
    table.highestEvictedIssueIndex = input.readLong();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      table.addSession(Session.readFrom(input));
    }
    return table;
  }

  /** Returns null if the sequence is new, and so may be executed. */
  private static @Nullable Execution findEarlierExecution(
      Session session, long index, long sequence, long commandHash) {
    if (sequence < session.firstKeptSequence()) {
      return new Execution(AppliedEntry.Disposition.SESSION_EXPIRED, index, NO_RESULT);
    }
    Session.Result earlier = session.findResult(sequence);
    if (earlier == null) {
      return null;
    }
    return earlier.commandHash() == commandHash
        ? new Execution(AppliedEntry.Disposition.DUPLICATE, earlier.index(), earlier.bytes())
        : new Execution(AppliedEntry.Disposition.SEQUENCE_REUSED, index, NO_RESULT);
  }

  private int addSession(Session session) {
    int slot = slotsById.addId(session.clientId());
    if (slot == slots.size()) {
      slots.add(session);
    } else {
      slots.set(slot, session);
    }
    resultBytes += session.resultBytes();
    return slot;
  }

  private void evictLeastRecentlyUsed() {
    while (slotsById.getSize() > limits.maxSessionCount()) {
      int slot = slotsById.removeOldest();
      Session evicted = Objects.requireNonNull(slots.set(slot, null));
      resultBytes -= evicted.resultBytes();
      highestEvictedIssueIndex =
          Math.max(highestEvictedIssueIndex, evicted.clientId().issueIndex());
    }
  }

  /**
   * Drops the results from the oldest eighth of the indexes that have any. Their sessions remain,
   * so that only late retries, and not new writes, are answered as expired.
   */
  private void dropOldestResults(long index) {
    long oldestIndex =
        slots.stream()
            .filter(Objects::nonNull)
            .mapToLong(Session::getFirstResultIndex)
            .min()
            .orElseThrow();
    long throughIndex = oldestIndex + (index - oldestIndex) / 8;
    for (int slot = 0; slot < slots.size(); slot++) {
      Session session = slots.get(slot);
      if (session != null) {
        Session trimmed = session.withoutResultsThrough(throughIndex);
        resultBytes -= session.getResultBytesBelow(trimmed.firstKeptSequence());
        slots.set(slot, trimmed);
      }
    }
  }

  /** Two checksums with different polynomials make a 64-bit hash; clients are not adversaries. */
  private long hashCommand(byte[] command) {
    upperHash.reset();
    upperHash.update(command);
    lowerHash.reset();
    lowerHash.update(command);
    return (upperHash.getValue() << Integer.SIZE) | lowerHash.getValue();
  }
}
