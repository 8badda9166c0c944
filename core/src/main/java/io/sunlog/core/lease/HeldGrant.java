package io.sunlog.core.lease;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.log.CommandBatch;
import io.sunlog.core.log.CommandCursor;
import io.sunlog.core.log.Grant;
import io.sunlog.core.log.IntentId;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.Proposal;
import io.sunlog.core.request.PendingRead;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One grant of this replica, with its pending intents and the reads that wait for them. */
final class HeldGrant {
  /** A read that must see the intents up to {@code throughNumber}, and conflicts with one. */
  private record WaitingRead(
      PendingRead read, byte[] query, long throughNumber, long conflictNumber) {}

  /** The commands of {@code batch} have consecutive numbers, which end with {@code number}. */
  private record Intent(long number, CommandBatch batch) {
    long getFirstNumber() {
      return number - batch.getCommandCount() + 1;
    }
  }

  private final Applier applier;
  private final LogPosition position;
  private final ArrayDeque<Intent> intents = new ArrayDeque<>();
  private final PriorityQueue<WaitingRead> waitingReads =
      new PriorityQueue<>(Comparator.comparingLong(WaitingRead::conflictNumber));
  private final ReplicaContext.Stopwatch sinceProgress;

  /** The intents that have yet to enter {@link #pendingCommands}, which needs an idle applier. */
  private final ArrayDeque<Intent> newIntents = new ArrayDeque<>();

  private @Nullable StateMachine stateMachine;
  private @Nullable PendingCommands pendingCommands;
  private long lastNumber;
  private long lastAppendedNumber;
  private long sizeBytes;
  private boolean released;

  HeldGrant(ReplicaContext context, Applier applier, LogPosition position) {

    this.applier = applier;
    this.position = position;
    sinceProgress = context.startStopwatch();
  }

  LogPosition getPosition() {
    return position;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  int getWaitingReadCount() {
    return waitingReads.size();
  }

  boolean isReleased() {
    return released;
  }

  void release() {
    released = true;
  }

  /** Registers {@code batch}, and returns the proposal that the leader may append. */
  Proposal registerIntent(CommandBatch batch) {
    if (lastAppendedNumber == lastNumber) {
      sinceProgress.restart();
    }
    lastNumber += batch.getCommandCount();
    Intent intent = new Intent(lastNumber, batch);
    intents.addLast(intent);
    sizeBytes += Proposal.getSizeBytes(batch);
    newIntents.addLast(intent);
    return createProposal(intent);
  }

  /**
   * Proposes the intents that the log lacks again, if {@code leaderChanged} or none has arrived for
   * a while. The leader appends numbers only in ascending order, so a copy does no harm.
   */
  void resendIntents(Grant grant, boolean leaderChanged, Consumer<Proposal> output) {
    if (grant.getLastIntentNumber() > lastAppendedNumber) {
      lastAppendedNumber = grant.getLastIntentNumber();
      sinceProgress.restart();
    }
    if (leaderChanged || sinceProgress.restartIfElapsed(Timeouts.RESEND_INTERVAL)) {
      intents.stream()
          .filter(intent -> intent.number() > lastAppendedNumber)
          .map(this::createProposal)
          .forEach(output);
    }
  }

  /**
   * Drops the intents up to the last applied one: each is applied, or can never be appended.
   * Nothing else drops an intent while the grant is open.
   */
  void dropAppliedIntents() {
    Grant applied =
        intents.isEmpty() ? null : applier.getState().getGrants().findByPosition(position);
    if (applied == null) {
      return;
    }
    while (!intents.isEmpty() && intents.getFirst().number() <= applied.getLastIntentNumber()) {
      Intent intent = intents.removeFirst();
      sizeBytes -= Proposal.getSizeBytes(intent.batch());
      if (newIntents.size() > intents.size()) {
        newIntents.removeFirst();
      } else {
        for (long number = intent.getFirstNumber(); number <= intent.number(); number++) {
          Objects.requireNonNull(pendingCommands).removeCommand(number);
        }
      }
    }
    while (!waitingReads.isEmpty()
        && waitingReads.element().conflictNumber() <= applied.getLastIntentNumber()) {
      WaitingRead waiting = waitingReads.remove();
      answerOrWait(waiting.read(), waiting.query(), waiting.throughNumber());
    }
  }

  /** Answers {@code read} once no present intent can change its answer. Returns if it waits. */
  boolean executeRead(PendingRead read, byte[] query) {
    return answerOrWait(read, query, lastNumber);
  }

  private boolean answerOrWait(PendingRead read, byte[] query, long throughNumber) {
    if (read.isCompleted()) {
      return false;
    }
    long conflictNumber = updatePendingCommands().findConflict(query, throughNumber);
    if (conflictNumber == PendingCommands.NO_CONFLICT) {
      applier.queueRead(read, ReadStrategy.REGIONAL);
      return false;
    }
    waitingReads.add(new WaitingRead(read, query, throughNumber, conflictNumber));
    return true;
  }

  /**
   * Returns all intents as a pending set. That belongs to one state machine, which a snapshot
   * replaces.
   */
  private PendingCommands updatePendingCommands() {
    StateMachine current = applier.getStateMachine();
    if (pendingCommands == null || !current.equals(stateMachine)) {
      stateMachine = current;
      pendingCommands = current.createPendingCommands();
      newIntents.clear();
      newIntents.addAll(intents);
    }
    for (Intent intent = newIntents.poll(); intent != null; intent = newIntents.poll()) {
      for (CommandCursor cursor = intent.batch().openCursor(); cursor.moveToNext(); ) {
        pendingCommands.addCommand(
            intent.getFirstNumber() + cursor.getOrdinal(), cursor.copyCommand());
      }
    }
    return pendingCommands;
  }

  private Proposal createProposal(Intent intent) {
    return new Proposal(intent.batch(), new IntentId(position, intent.number()), 0);
  }
}
