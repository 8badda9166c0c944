package io.sunlog.checker;

import static io.sunlog.checker.Descriptions.describeOperation;
import static io.sunlog.checker.Descriptions.describeResult;
import static io.sunlog.checker.Descriptions.describeWriteId;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.checker.ExecutionTable.Execution;
import io.sunlog.checker.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Matches the clients' writes with the log's executions by {@code (client_id, sequence)}. Several
 * operations may share that key: resends, or another body under a used sequence.
 */
final class WriteMatcher {
  private final ViolationLog violations;
  private final Map<String, ExecutionTable> executionsByClient = new HashMap<>();

  /** The invoked writes that the replay has not reached, in invocation order. */
  private final Map<WriteId, List<InvokedWrite>> unexecutedWrites = new HashMap<>();

  /** The log indexes of the executions that no operation invoked so far has sent. */
  private final Map<WriteId, Long> unsentExecutions = new LinkedHashMap<>();

  private record WriteId(String clientId, long sequence) {
    /** The default collides for the consecutive sequences of similar client ids. */
    @Override
    public int hashCode() {
      return clientId.hashCode() * 0x9e3779b9 + Long.hashCode(sequence);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof WriteId id && sequence == id.sequence && clientId.equals(id.clientId);
    }
  }

  /** A client's write, and what the replay has shown about it. */
  static final class InvokedWrite {
    final Operation operation;

    /** The operation's response, or one with no outcome. */
    final Response response;

    private final long bodyHash;

    /** The log index at which its key was executed, or 0 if the replay has not reached one. */
    long executionIndex;

    private boolean reportedLost;

    private InvokedWrite(Operation operation) {
      this.operation = operation;
      response = Objects.requireNonNullElse(operation.response(), Response.getDefaultInstance());
      bodyHash = Fingerprints.hashBody(Requests.normalizeWrite(operation.request()));
    }
  }

  WriteMatcher(ViolationLog violations) {
    this.violations = violations;
  }

  /** Registers a write that was invoked when the log had provably reached {@code bound}. */
  InvokedWrite addInvocation(Operation operation, LowerBound bound) {
    InvokedWrite write = new InvokedWrite(operation);
    WriteIdentity identity = WriteIdentity.readFrom(operation.request());
    WriteId id = new WriteId(identity.clientId(), identity.sequence());
    Execution execution = findExecution(id);
    if (execution == null) {
      unexecutedWrites.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(write);
      return write;
    }
    if (execution.bodyHash() == write.bodyHash
        && unsentExecutions.remove(id) != null
        && execution.index() <= bound.index()) {
      violations.report(
          Kind.REORDERED_WRITE,
          () ->
              describeOperation(operation)
                  + " is at index "
                  + execution.index()
                  + ", but "
                  + bound.describeCause());
    }
    compareResponse(write, execution);
    return write;
  }

  /** Returns whether an invoked operation, or an earlier entry, has the key of {@code entry}. */
  boolean isKnownWrite(WriteEntry entry) {
    WriteId id = new WriteId(entry.getClientId(), entry.getSequence());
    return unexecutedWrites.containsKey(id) || findExecution(id) != null;
  }

  /**
   * Registers the execution at {@code index}, and returns the first operation that sent it.
   *
   * @param body the entry's normalized request
   * @param requiresSender false if a client outside the history may have sent the write
   */
  @Nullable Operation addExecution(
      long index, WriteEntry entry, Request body, boolean requiresSender) {
    WriteId id = new WriteId(entry.getClientId(), entry.getSequence());
    ExecutionTable table =
        executionsByClient.computeIfAbsent(id.clientId(), _ -> new ExecutionTable());
    Execution earlier = table.findExecution(id.sequence());
    if (earlier != null) {
      violations.report(
          Kind.DUPLICATE_WRITE,
          () ->
              describeWriteId(id.clientId(), id.sequence())
                  + " was executed at index "
                  + earlier.index()
                  + " and again at index "
                  + index);
      return null;
    }
    Response result = entry.getResult();
    Execution execution =
        new Execution(
            index,
            Responses.isOk(result),
            Fingerprints.hashBody(body),
            Fingerprints.hashResult(result));
    List<InvokedWrite> writes = Objects.requireNonNullElse(unexecutedWrites.remove(id), List.of());
    Operation sender = findSender(writes, execution.bodyHash());
    if (sender == null && !requiresSender && writes.isEmpty()) {
      return null;
    }
    table.addExecution(id.sequence(), execution);
    for (InvokedWrite write : writes) {
      boolean isRefusedBeforeSend =
          Responses.isInvalid(write.response)
              && sender != null
              && write.operation.completeNanos() <= sender.invokeNanos();
      if (!isRefusedBeforeSend) {
        compareResponse(write, execution);
      }
    }
    if (writes.stream().noneMatch(write -> write.bodyHash == execution.bodyHash())) {
      unsentExecutions.put(id, index);
    }
    return sender;
  }

  /** Reports that the acknowledged {@code write} is not in the log at its index. */
  void reportLostWrite(InvokedWrite write, Supplier<String> finding) {
    if (!write.reportedLost) {
      write.reportedLost = true;
      violations.report(Kind.LOST_WRITE, () -> describeResponse(write) + ", but " + finding.get());
    }
  }

  /** Reports the executions that no operation of the whole history sent. */
  void reportPhantomWrites() {
    unsentExecutions.forEach(
        (id, index) ->
            violations.report(
                Kind.PHANTOM_WRITE,
                () ->
                    "index "
                        + index
                        + " executes "
                        + describeWriteId(id.clientId(), id.sequence())
                        + ", but no client sent that write"));
  }

  private @Nullable Execution findExecution(WriteId id) {
    ExecutionTable table = executionsByClient.get(id.clientId());
    return table == null ? null : table.findExecution(id.sequence());
  }

  private static @Nullable Operation findSender(List<InvokedWrite> writes, long bodyHash) {
    for (InvokedWrite write : writes) {
      if (write.bodyHash == bodyHash && !Responses.isInvalid(write.response)) {
        return write.operation;
      }
    }
    return null;
  }

  private void compareResponse(InvokedWrite write, Execution execution) {
    Response response = write.response;
    long index = execution.index();
    write.executionIndex = index;
    boolean isDecided = Responses.isDecided(response);
    if (!isDecided && !Responses.isInvalid(response)) {
      return;
    }
    if (write.bodyHash != execution.bodyHash()) {
      if (isDecided) {
        reportLostWrite(write, () -> "index " + index + " has another body under that sequence");
      }
    } else if (execution.ok() && !Responses.isOk(response)) {
      violations.report(
          Kind.FALSE_FAILURE,
          () -> describeResponse(write) + ", but took effect at index " + index);
    } else if (!execution.ok() && Responses.isOk(response)) {
      reportLostWrite(write, () -> "the log rejected it at index " + index);
    } else if (isDecided && response.getIndex() != index) {
      reportLostWrite(write, () -> "the log has it at index " + index);
    } else if (!isDecided || Fingerprints.hashResult(response) != execution.resultHash()) {
      violations.report(
          Kind.WRONG_RESULT,
          () -> describeResponse(write) + ", but the log has another result at index " + index);
    }
  }

  private static String describeResponse(InvokedWrite write) {
    return describeOperation(write.operation)
        + " returned "
        + describeResult(write.response)
        + " with index "
        + write.response.getIndex();
  }
}
