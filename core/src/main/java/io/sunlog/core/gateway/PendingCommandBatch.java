package io.sunlog.core.gateway;

import io.sunlog.core.execution.StateLoads;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultSink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes that take one route to the log. */
public final class PendingCommandBatch extends PendingBatch {
  /** The highest {@link ClientId#issueIndex} of the commands. */
  final long maxIssueIndex;

  /** Replaced by a copy with a new number when the gateway needs another entry. */
  CommandBatch commands;

  /** The barrier that verifies {@link #maxIssueIndex}, or null. */
  @Nullable QueryBatch barrier;

  /** The units that count in the {@link ColdWriteLimit} while this batch is pending. */
  List<String> coldUnits = List.of();

  private final PendingResults results;
  private final int sizeBytes;

  PendingCommandBatch(CommandBatch commands, long maxIssueIndex, ResultSink clientSink) {
    super(clientSink);
    this.commands = commands;
    this.maxIssueIndex = maxIssueIndex;
    sizeBytes = commands.getSizeBytes();
    results = new PendingResults(commands.getCommandCount(), this);
  }

  @Override
  public PendingResults getResults() {
    return results;
  }

  @Override
  public int getRequestCount() {
    return commands.getCommandCount();
  }

  @Override
  long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  Message createProxyMessage(long nowNanos) {
    return new Message.ProxyCommands(
        id, commands, maxIssueIndex, nowNanos - arrivalNanos + inheritedAgeNanos);
  }

  @Override
  public void prefetchState(StateLoads loads) {
    loads.prefetchCommands(commands);
  }
}
