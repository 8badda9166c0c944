package io.sunlog.core.gateway;

import io.sunlog.core.election.TermState;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.leader.ProposalQueue;
import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.core.peer.LogTimeBounds;
import io.sunlog.core.read.ReadCoordinator;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.PendingRead;
import io.sunlog.core.session.SessionTable;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Proposes a gateway's writes, and answers each when an entry with its command is applied. */
final class WriteTracker {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private record PendingWrite(
      PendingRequest pending, Payload.ClientCommand command, boolean repeated) {}

  /** An immutable list of writes. */
  private record WriteList(
      PendingRequest pending, Payload.ClientCommand command, @Nullable WriteList next) {}

  /**
   * A barrier that began after {@code write} arrived, and so covers the issue index of any id from
   * this log. An id beyond it comes from a log that a recovery has cut short.
   */
  private record IssueCheck(PendingWrite write) implements PendingRead {
    @Override
    public byte @Nullable [] getQuery() {
      return null;
    }

    @Override
    public boolean isCompleted() {
      return write.pending().isCompleted();
    }

    @Override
    public void complete(Outcome outcome) {
      if (outcome instanceof Outcome.Answered answer
          && answer.index() < write.command().clientId().issueIndex()) {
        write.pending().complete(new Outcome.SessionExpired());
      }
    }
  }

  private final ReadCoordinator reads;
  private final TermState terms;
  private final ReplicatedLog log;
  private final LogTimeBounds logTimes;
  private final ProposalQueue proposals;

  /**
   * By {@link #hashIdentity}. A list has several writes when a retry overlaps an earlier attempt.
   */
  private final Long2ObjectHashMap<WriteList> writesByHash = new Long2ObjectHashMap<>();

  /** Writes whose client id names a commit index that this replica has not heard of. */
  private final Map<Long, PendingWrite> heldWrites = new LinkedHashMap<>();

  private long checkedCommitIndex;

  WriteTracker(LocalState local, ProposalQueue proposals, ReadCoordinator reads) {
    this.reads = reads;
    this.terms = local.terms();
    this.log = local.log();
    this.logTimes = local.peers().getLogTimes();
    this.proposals = proposals;
  }

  void proposeWrite(PendingRequest pending, Payload.ClientCommand command) {
    PendingWrite write = new PendingWrite(pending, command, pending.registered);
    if (!pending.registered) {
      pending.registered = true;
      addWrite(hashIdentity(command), pending, command);
    }
    if (!proposeIfIssued(write) && heldWrites.put(pending.id, write) != null) {
      reads.addRead(new IssueCheck(write));
    }
  }

  void proposeHeldWrites() {
    if (!heldWrites.isEmpty() && checkedCommitIndex != terms.getHeardCommitIndex()) {
      checkedCommitIndex = terms.getHeardCommitIndex();
      heldWrites.values().removeIf(this::proposeIfIssued);
    }
  }

  void forgetWrite(PendingRequest pending, Payload.ClientCommand command) {
    if (!heldWrites.isEmpty()) {
      heldWrites.remove(pending.id);
    }
    long hash = hashIdentity(command);
    for (WriteList write = writesByHash.remove(hash); write != null; write = write.next()) {
      if (write.pending().id != pending.id) {
        addWrite(hash, write.pending(), write.command());
      }
    }
  }

  void handleAppliedCommand(
      Payload.ClientCommand command, SessionTable.Execution execution, long logTimeMillis) {
    WriteList writes = writesByHash.get(hashIdentity(command));
    if (writes == null) {
      return;
    }

    for (WriteList write = writes; write != null; write = write.next()) {
      // A write with another body under the same identity is answered by its own entry.
      if (write.command().sequence() == command.sequence()
          && write.command().clientId().equals(command.clientId())
          && Arrays.equals(write.command().command(), command.command())) {
        long arrivalMillis =
            logTimes.getUpperBoundMillis(log.getLogTimeMillis(), write.pending().arrivalNanos);
        write
            .pending()
            .complete(createOutcome(execution, Math.max(0, arrivalMillis - logTimeMillis)));
      }
    }
  }

  private static Outcome createOutcome(SessionTable.Execution execution, long ageMillis) {
    return switch (execution.disposition()) {
      case EXECUTED, DUPLICATE ->
          new Outcome.Written(execution.index(), execution.result(), ageMillis);
      case SEQUENCE_REUSED -> new Outcome.SequenceReused();
      case SESSION_EXPIRED -> new Outcome.SessionExpired();
      case PROTOCOL ->
          throw new IllegalStateException("a client command was applied as a protocol entry");
    };
  }

  private void addWrite(long hash, PendingRequest pending, Payload.ClientCommand command) {
    writesByHash.put(hash, new WriteList(pending, command, writesByHash.get(hash)));
  }

  private static long hashIdentity(Payload.ClientCommand command) {
    ClientId id = command.clientId();
    return (id.issueIndex() * HASH_MULTIPLIER + id.randomBits()) * HASH_MULTIPLIER
        + command.sequence();
  }

  /** An id from the future would, once evicted, expire every id issued before that future. */
  private boolean proposeIfIssued(PendingWrite write) {
    boolean issued = write.command().clientId().issueIndex() <= terms.getHeardCommitIndex();
    if (issued) {
      // A repeat counts as forwarded, so that it goes to the leader: the way to a holder may be
      // cut.
      proposals.addCommand(write.command(), write.repeated() ? 1 : 0);
    }
    return issued;
  }
}
