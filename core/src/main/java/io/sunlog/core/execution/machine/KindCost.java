package io.sunlog.core.execution.machine;

import io.sunlog.core.model.log.CommandKinds;

/** The total cost of some executed commands of one of the {@link CommandKinds}. */
public final class KindCost {
  /** Execution waits for the change feed, which is assumed to write 100 MB of results a second. */
  private static final long NANOS_PER_RESULT_BYTE = 10;

  private final int kind;
  private long commandCount;
  private long nanos;
  private long suppressedCount;

  KindCost(int kind) {
    this.kind = kind;
  }

  public int getKind() {
    return kind;
  }

  public long getCommandCount() {
    return commandCount;
  }

  public long getNanos() {
    return nanos;
  }

  /** Returns the number of further commands that their sessions kept from being executed. */
  public long getSuppressedCount() {
    return suppressedCount;
  }

  void addSuppressedCommand() {
    suppressedCount++;
  }

  void addCommand(int resultBytes) {
    commandCount++;
    nanos += NANOS_PER_RESULT_BYTE * resultBytes;
  }

  void addNanos(long durationNanos) {
    nanos += durationNanos;
  }
}
