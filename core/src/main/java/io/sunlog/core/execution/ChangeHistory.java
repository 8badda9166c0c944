package io.sunlog.core.execution;

import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.Ticket;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest operators' changes in the applied log. The leader consults it to execute each change
 * at most once, and none after a later one that it would undo.
 */
public final class ChangeHistory {
  private static final int MAX_RECORD_COUNT = 256;

  private static final class ChangeRecord {
    final LogEntry entry;
    final Payload payload;
    final Ticket ticket;

    /** Whether a leader has taken over after the entry, within its term. */
    boolean followedByTakeover;

    ChangeRecord(LogEntry entry, Payload payload, Ticket ticket) {
      this.entry = entry;
      this.payload = payload;
      this.ticket = ticket;
    }

    /**
     * The cluster time continues from term to term. Before protocol 3 tickets have log time, and a
     * deposed leader's is comparable with no other, so its ticket counts as issued when its entry
     * was appended.
     */
    boolean isLaterThan(Ticket other, boolean usesClusterTime) {
      return ticket.term() >= other.term()
          ? isIssuedAfter(ticket, other)
          : (usesClusterTime ? ticket.logTimeMillis() : entry.getLogTimeMillis())
              > other.logTimeMillis();
    }

    boolean mayBeLaterThan(Ticket other, boolean usesClusterTime) {
      return isLaterThan(other, usesClusterTime)
          || (ticket.uncertaintyMillis() > 0
              && ticket.randomBits() != other.randomBits()
              && ticket.logTimeMillis() + ticket.uncertaintyMillis() > other.logTimeMillis());
    }
  }

  private final ArrayDeque<ChangeRecord> records = new ArrayDeque<>();

  /** Has the highest term and the highest time of the evicted tickets. */
  private Ticket latestEvictedTicket = new Ticket(0, 0, 0);

  /** Returns the last entry of the change with {@code ticket} that matches, or null. */
  public @Nullable LogEntry findEntry(Ticket ticket, Predicate<Payload> matches) {
    return records.reversed().stream()
        .filter(
            change ->
                change.ticket.randomBits() == ticket.randomBits() && matches.test(change.payload))
        .map(change -> change.entry)
        .findFirst()
        .orElse(null);
  }

  /** Returns the highest logged uncertainty of the change with {@code ticket}, or 0. */
  public int findUncertaintyMillis(Ticket ticket) {
    return records.stream()
        .filter(change -> change.ticket.randomBits() == ticket.randomBits())
        .mapToInt(change -> change.ticket.uncertaintyMillis())
        .max()
        .orElse(0);
  }

  /** Returns whether the handoff that followed the entry at {@code index} was completed. */
  public boolean isFollowedByTakeover(long index) {
    return records.stream()
        .anyMatch(change -> change.entry.getIndex() == index && change.followedByTakeover);
  }

  /**
   * Returns whether a possibly later change that {@code conflicts} has run, or may have been
   * evicted.
   */
  public boolean isSuperseded(
      Ticket ticket, boolean usesClusterTime, Predicate<Payload> conflicts) {
    return mayBeEvicted(ticket, usesClusterTime)
        || records.stream()
            .anyMatch(
                change ->
                    change.mayBeLaterThan(ticket, usesClusterTime)
                        && conflicts.test(change.payload));
  }

  /**
   * Returns whether a change that {@code conflicts} has a cluster time over {@code errorMillis}
   * after that of {@code ticket}, or may have been evicted.
   */
  public boolean isSupersededByTime(Ticket ticket, long errorMillis, Predicate<Payload> conflicts) {
    return isSupersededBefore(Long.MAX_VALUE, ticket, errorMillis, conflicts);
  }

  /** Applies {@link #isSupersededByTime} to the entry at {@code index} and those before it. */
  public boolean wasSupersededWhenAppended(long index, Predicate<Payload> conflicts) {
    return records.stream()
        .filter(change -> change.entry.getIndex() == index)
        .anyMatch(change -> isSupersededBefore(index, change.ticket, 0, conflicts));
  }

  private boolean isSupersededBefore(
      long endIndex, Ticket ticket, long errorMillis, Predicate<Payload> conflicts) {
    return mayBeEvicted(ticket, /* usesClusterTime= */ true)
        || records.stream()
            .filter(change -> change.entry.getIndex() < endIndex)
            .anyMatch(
                change ->
                    change.ticket.logTimeMillis() > ticket.logTimeMillis() + errorMillis
                        && conflicts.test(change.payload));
  }

  private boolean mayBeEvicted(Ticket ticket, boolean usesClusterTime) {
    return !isIssuedAfter(ticket, latestEvictedTicket)
        || (usesClusterTime && ticket.logTimeMillis() <= latestEvictedTicket.logTimeMillis());
  }

  /** Returns the highest time of a ticket in this history. */
  public long getLatestTicketMillis() {
    return records.stream()
        .mapToLong(change -> change.ticket.logTimeMillis())
        .reduce(latestEvictedTicket.logTimeMillis(), Math::max);
  }

  void observeEntry(LogEntry entry, Payload payload) {
    if (payload instanceof Payload.NoOp) {
      records.forEach(
          change -> change.followedByTakeover |= change.entry.getTerm() == entry.getTerm());
    }
    Ticket ticket = findTicket(payload);
    if (ticket == null) {
      return;
    }
    records.addLast(new ChangeRecord(entry, payload, ticket));
    if (records.size() > MAX_RECORD_COUNT) {
      Ticket oldest = records.removeFirst().ticket;
      Ticket evicted =
          new Ticket(
              Math.max(oldest.term(), latestEvictedTicket.term()),
              Math.max(oldest.logTimeMillis(), latestEvictedTicket.logTimeMillis()),
              0);
      latestEvictedTicket = evicted;
    }
  }

  Snapshot captureSnapshot() {
    Ticket evicted = latestEvictedTicket;
    List<LogEntry> entries = records.stream().map(change -> change.entry).toList();
    List<Boolean> takeovers = records.stream().map(change -> change.followedByTakeover).toList();
    return output -> {
      output.writeLong(evicted.term());
      output.writeLong(evicted.logTimeMillis());
      output.writeShort(entries.size());
      for (int offset = 0; offset < entries.size(); offset++) {
        output.writeByte(entries.get(offset).getEncoded().length);
        output.write(entries.get(offset).getEncoded());
        output.writeBoolean(takeovers.get(offset));
      }
    };
  }

  static ChangeHistory restoreSnapshot(DataInputStream input) throws IOException {
    ChangeHistory history = new ChangeHistory();
    history.latestEvictedTicket = new Ticket(input.readLong(), input.readLong(), 0);
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      ChangeRecord change = decodeRecord(input.readNBytes(input.readUnsignedByte()));
      change.followedByTakeover = input.readBoolean();
      history.records.addLast(change);
    }
    return history;
  }

  private static ChangeRecord decodeRecord(byte[] encoded) throws IOException {
    LogEntry entry;
    try {
      entry = LogEntry.wrap(encoded);
    } catch (IllegalArgumentException e) {
      throw new IOException("the snapshot holds a malformed operator's entry", e);
    }
    Payload payload = entry.decodePayload();
    Ticket ticket = findTicket(payload);
    if (ticket == null) {
      throw new IOException("entry " + entry + " in the snapshot has no ticket");
    }
    return new ChangeRecord(entry, payload, ticket);
  }

  private static @Nullable Ticket findTicket(Payload payload) {
    if (payload instanceof Payload.PolicyChange change) {
      return change.ticket();
    }
    return payload instanceof Payload.OperatorAction action ? action.ticket() : null;
  }

  private static boolean isIssuedAfter(Ticket ticket, Ticket other) {
    return ticket.term() != other.term()
        ? ticket.term() > other.term()
        : ticket.logTimeMillis() > other.logTimeMillis();
  }
}
