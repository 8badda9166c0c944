package io.sunlog.core.consensus.lease;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.ConflictWaits;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** One grant of this replica, with its pending intents and the reads that wait for them. */
final class HeldGrant {
  /** The commands of {@code batch} have consecutive numbers, which end with {@code number}. */
  private record Intent(long number, CommandBatch batch) {
    long getFirstNumber() {
      return number - batch.getCommandCount() + 1;
    }
  }

  private final Applier applier;
  private final LogPosition position;
  private final ArrayDeque<Intent> intents = new ArrayDeque<>();
  private final ConflictWaits waits;
  private final ReplicaContext.Stopwatch sinceProgress;
  private long lastNumber;
  private long lastAppendedNumber;
  private long sizeBytes;

  HeldGrant(
      ReplicaContext context, Applier applier, LogPosition position, ConflictWaits.Meter meter) {
    waits = new ConflictWaits(applier, ReadStrategy.REGIONAL, meter);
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

  long getLastNumber() {
    return lastNumber;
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
    waits.addCommands(intent.getFirstNumber(), batch);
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
    if (leaderChanged || sinceProgress.restartIfElapsed(Timeouts.RESEND_INTERVAL_NANOS)) {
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
    Grant applied = applier.getState().getGrants().findByPosition(position);
    if (applied == null) {
      return;
    }
    while (!intents.isEmpty() && intents.getFirst().number() <= applied.getLastIntentNumber()) {
      Intent intent = intents.removeFirst();
      sizeBytes -= Proposal.getSizeBytes(intent.batch());
    }
    waits.removeThrough(applied.getLastIntentNumber());
  }

  /** Answers each of {@code reads} once no intent up to {@code number} can change its answer. */
  void offerReads(SelectedQueries reads, long number) {
    waits.offerReads(reads, number);
  }

  private Proposal createProposal(Intent intent) {
    return new Proposal(intent.batch(), new IntentId(position, intent.number()), 0);
  }
}
