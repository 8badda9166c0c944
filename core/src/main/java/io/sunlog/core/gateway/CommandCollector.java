package io.sunlog.core.gateway;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SplitScopes;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes a channel's writes into one batch for each route to the log. */
final class CommandCollector {
  /** Bounds the linear search for a route's batch. */
  private static final int MAX_OPEN_BATCH_COUNT = 16;

  /** The route of the commands that wait for {@link BlockedGrants}, or may wait for loads. */
  private static final long BLOCKED_ROUTE = Long.MAX_VALUE;

  private static final class OpenBatch {
    final long route;
    final CommandBatchBuilder builder;
    final Waiters waiters;
    long maxIssueIndex = Long.MIN_VALUE;

    OpenBatch(long route, CommandBatchBuilder builder, Waiters waiters) {
      this.route = route;
      this.builder = builder;
      this.waiters = waiters;
    }
  }

  private final GatewayIntake intake;
  private final ResultDispatcher dispatcher;
  private final StateMachine scopeMachine;
  private final List<OpenBatch> openBatches = new ArrayList<>();

  /** The reusable builder for each index of {@link #openBatches}. */
  private final List<CommandBatchBuilder> builders = new ArrayList<>();

  CommandCollector(GatewayIntake intake, ResultDispatcher dispatcher, StateMachine scopeMachine) {
    this.scopeMachine = scopeMachine;
    this.intake = intake;
    this.dispatcher = dispatcher;
  }

  /** Adds {@code command}, or returns false if the open batches must be closed first. */
  boolean tryAddCommand(
      Payload.ClientCommand command,
      long scope,
      boolean blocked,
      OutcomeListener listener,
      long requestId) {
    long issueIndex = command.clientId().issueIndex();
    // A batch waits until the commit index reaches maxIssueIndex, which must delay no other id.
    OpenBatch batch =
        findOrOpenBatch(
            issueIndex > intake.highestKnownCommitIndex
                ? -issueIndex
                : blocked ? BLOCKED_ROUTE : findRoute(command, scope));
    if (batch == null || !batch.builder.hasCapacityFor(command.command().length)) {
      return false;
    }
    batch.builder.addCommand(command, scope);
    batch.waiters.addWaiter(listener, requestId, command.sequence());
    batch.maxIssueIndex = Math.max(batch.maxIssueIndex, issueIndex);
    return true;
  }

  void closeBatches(Consumer<PendingBatch> sink) {
    for (OpenBatch batch : openBatches) {
      CommandBatch commands = batch.builder.build(intake.createOrigin());
      batch.waiters.recordClosedBatch(commands.getOrigin().number());
      intake.loadMeter.recordWrites(commands);
      intake.scopeMeter.recordWrites(commands, scopeMachine);
      PendingBatch pending = new PendingCommandBatch(commands, batch.maxIssueIndex, batch.waiters);
      if (batch.route == BLOCKED_ROUTE) {
        pending.markBlocked();
      }
      sink.accept(pending);
    }
    openBatches.clear();
  }

  /** A split command takes the route of the oldest grant that it touches. */
  private long findRoute(Payload.ClientCommand command, long scope) {
    long route = intake.getRoute(scope);
    if (scope == StateMachine.GLOBAL_SCOPE) {
      for (long partScope : SplitScopes.listScopes(scopeMachine, command.command())) {
        long partRoute = intake.getRoute(partScope);
        if (route == GatewayIntake.DIRECT_ROUTE
            || (partRoute != GatewayIntake.DIRECT_ROUTE && partRoute < route)) {
          route = partRoute;
        }
      }
    }
    return route;
  }

  private @Nullable OpenBatch findOrOpenBatch(long route) {
    for (OpenBatch batch : openBatches) {
      if (batch.route == route) {
        return batch;
      }
    }
    if (openBatches.size() == MAX_OPEN_BATCH_COUNT) {
      return null;
    }
    if (builders.size() == openBatches.size()) {
      builders.add(new CommandBatchBuilder());
    }
    openBatches.add(
        new OpenBatch(route, builders.get(openBatches.size()), new Waiters(dispatcher)));
    return openBatches.getLast();
  }
}
