package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Rejection;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Compares each answer with a reference inventory, which has every entry that any replica has
 * applied. This finds an outdated answer even if no client has yet seen the newer state.
 */
public final class ReadMonitor {
  private final Coverage coverage;
  private final LongSupplier trueClock;
  private final LongFunction<EntryNode> committedEntries;
  private StateMachine reference = new InventoryFactory().createEmpty();
  private long appliedIndex;
  private long lastMovedIndex;
  private long idOffset;
  private int resetCount;

  ReadMonitor(Coverage coverage, LongSupplier trueClock, LongFunction<EntryNode> committedEntries) {
    this.committedEntries = committedEntries;
    this.coverage = coverage;
    this.trueClock = trueClock;
  }

  /** Returns the check for the outcome of {@code query}, which is submitted at this instant. */
  public Consumer<Outcome> createCheck(int gateway, byte[] query) {
    long submissionNanos = trueClock.getAsLong();
    long submissionIndex = appliedIndex;
    int submissionResetCount = resetCount;
    byte[] expected = reference.executeQuery(query);
    return outcome -> {
      if (outcome instanceof Outcome.Answered answer
          && answer.index() < submissionIndex
          && resetCount == submissionResetCount) {
        if (!Arrays.equals(answer.result(), expected) && !isShortenedPage(answer.result())) {
          throw InvariantViolation.createDivergence(
              Kind.OUTDATED_READ,
              new Divergence.OutdatedRead(
                  gateway,
                  answer.strategy(),
                  submissionNanos,
                  answer.index(),
                  committedEntries.apply(submissionIndex)),
              "a %s read at index %d differs from the state at its submission, at index %d"
                  .formatted(answer.strategy(), answer.index(), submissionIndex));
        }
        if (answer.strategy() == ReadStrategy.REGIONAL) {
          coverage.countState(RareState.REGIONAL_READ_BEHIND_COMMIT_INDEX);
        }
      }
    };
  }

  /** Such a page ends where its replica's memory requires, so only the history check covers it. */
  private static boolean isShortenedPage(byte[] result) {
    return ResultCodec.decodeResult(result) instanceof Result.BuyerOrderPage page
        && !page.lastEventId().isEmpty()
        && page.lastOrderId() == 0;
  }

  /** Returns whether a hold that was due at {@code logTimeMillis} has not expired yet. */
  public boolean hasDueCommands(long logTimeMillis) {
    return !reference.getDueCommands(logTimeMillis).isEmpty();
  }

  public long getQueryScope(byte[] query) {
    return reference.getQueryScope(query);
  }

  /** Returns the scope of each part of {@code command}, or else its own. */
  List<Long> listCommandScopes(byte[] command) {
    List<byte[]> parts = reference.splitCommand(command);
    return (parts.isEmpty() ? List.of(command) : parts)
        .stream().map(reference::getCommandScope).toList();
  }

  void applyEntry(AppliedEntry record) {
    appliedIndex = record.entry().getIndex();
    if (record.disposition() == AppliedEntry.Disposition.EXECUTED
        && record.entry().decodePayload() instanceof Payload.Command command) {
      long idIndex = appliedIndex - (appliedIndex <= lastMovedIndex ? idOffset : 0);
      byte[] result =
          reference.apply(idIndex, record.entry().getLogTimeMillis(), command.command());
      if (ResultCodec.decodeResult(result)
          .equals(new Result.Rejected(Rejection.MEMORY_BUDGET_EXCEEDED))) {
        coverage.countState(RareState.MEMORY_BUDGET_EXCEEDED);
      }
    } else if (record.entry().decodePayload() instanceof Payload.Recovery recovery) {
      lastMovedIndex = appliedIndex + (recovery.renumbered() ? 0 : recovery.movedCount());
      idOffset = appliedIndex - recovery.lastKeptIndex();
    } else if (record.entry().decodePayload() instanceof Payload.MemoryBudget budget) {
      reference.setMemoryBudget(budget.stateBytes());
      reference.setDiskBudget(budget.diskBytes());
    } else if (record.entry().decodePayload() instanceof Payload.ClusterVersion version) {
      reference.enableVersion(version.stateMachine());
    }
  }

  /** Restarts from {@code records}, after a recovery that has lost the later entries. */
  void resetState(List<AppliedEntry> records) {
    resetCount++;
    reference = new InventoryFactory().createEmpty();
    appliedIndex = 0;
    lastMovedIndex = 0;
    records.forEach(this::applyEntry);
  }
}
