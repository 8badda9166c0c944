package io.sunlog.core.consensus.lease;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.ConflictWaits;
import io.sunlog.core.execution.machine.AppliedState;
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
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The intents of all grants of this holder, and the reads that wait for them. They share one
 * sequence of ids, so a batch of reads needs one conflict test however many grants it uses.
 */
final class PendingIntents {
  /** {@code lastId} is that of the last command of {@code batch}. */
  private record Intent(long lastId, IntentId name, CommandBatch batch) {}

  /** The numbers of one grant's intents. */
  private static final class Numbering {
    final ReplicaContext.Stopwatch sinceProgress;
    long lastNumber;
    long lastAppendedNumber;
    boolean resendDue;

    Numbering(ReplicaContext.Stopwatch sinceProgress) {
      this.sinceProgress = sinceProgress;
    }
  }

  private final ReplicaContext context;
  private final Applier applier;
  private final ConflictWaits waits;
  private final ArrayDeque<Intent> intents = new ArrayDeque<>();
  private final Map<LogPosition, Numbering> numberings = new HashMap<>();
  private long lastId;
  private long droppedId;
  private long sizeBytes;

  PendingIntents(ReplicaContext context, Applier applier, ConflictWaits.Meter meter) {
    this.context = context;
    this.applier = applier;
    waits = new ConflictWaits(applier, ReadStrategy.REGIONAL, meter);
  }

  long getLastId() {
    return lastId;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Registers {@code batch}, and returns the proposal that the leader may append. */
  Proposal registerIntent(LogPosition grant, CommandBatch batch) {
    Numbering numbering =
        numberings.computeIfAbsent(grant, _ -> new Numbering(context.createStopwatch()));
    if (numbering.lastAppendedNumber == numbering.lastNumber) {
      numbering.sinceProgress.restart();
    }
    numbering.lastNumber += batch.getCommandCount();
    waits.addCommands(lastId + 1, batch);
    lastId += batch.getCommandCount();
    Intent intent = new Intent(lastId, new IntentId(grant, numbering.lastNumber), batch);
    intents.addLast(intent);
    sizeBytes += Proposal.getSizeBytes(batch);
    return createProposal(intent);
  }

  /**
   * Proposes a grant's intents that the log lacks again, if {@code leaderChanged} or none has
   * arrived for a while. The leader appends numbers only in ascending order, so a copy does no
   * harm.
   *
   * @param openGrants gives the grant that is open in the log at a position, or null
   */
  void resendIntents(
      Function<LogPosition, @Nullable Grant> openGrants,
      boolean leaderChanged,
      Consumer<Proposal> output) {
    numberings.keySet().removeIf(applier.getState()::hasEndedGrant);
    numberings.forEach(
        (position, numbering) -> {
          Grant grant = openGrants.apply(position);
          if (grant != null && grant.getLastIntentNumber() > numbering.lastAppendedNumber) {
            numbering.lastAppendedNumber = grant.getLastIntentNumber();
            numbering.sinceProgress.restart();
          }
          numbering.resendDue =
              grant != null
                  && (leaderChanged
                      || numbering.sinceProgress.restartIfElapsed(Timeouts.RESEND_INTERVAL_NANOS));
        });
    for (Intent intent : intents) {
      Numbering numbering = numberings.get(intent.name().grant());
      if (numbering != null
          && numbering.resendDue
          && intent.name().number() > numbering.lastAppendedNumber) {
        output.accept(createProposal(intent));
      }
    }
  }

  /**
   * Drops the oldest intents that are applied or can never be appended, and tests the reads that
   * waited for them again. Nothing else drops an intent.
   */
  void dropAppliedIntents() {
    while (!intents.isEmpty() && isSettled(intents.getFirst().name())) {
      Intent intent = intents.removeFirst();
      droppedId = intent.lastId();
      sizeBytes -= Proposal.getSizeBytes(intent.batch());
    }
    waits.removeThrough(droppedId);
  }

  /** Answers each of {@code reads} once no intent up to {@code throughId} can change its answer. */
  void offerReads(SelectedQueries reads, long throughId) {
    waits.offerReads(reads, throughId);
  }

  private boolean isSettled(IntentId intent) {
    AppliedState state = applier.getState();
    Grant applied = state.getGrants().findByPosition(intent.grant());
    return applied == null
        ? state.hasEndedGrant(intent.grant())
        : applied.getLastIntentNumber() >= intent.number();
  }

  private static Proposal createProposal(Intent intent) {
    return new Proposal(intent.batch(), intent.name(), 0);
  }
}
