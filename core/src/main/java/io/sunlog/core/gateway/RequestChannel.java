package io.sunlog.core.gateway;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SplitScopes;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.statemachine.StateMachine;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entrance to a gateway for one thread. It admits and validates requests, encodes them into
 * batches, and passes their outcomes to listeners, so the protocol thread sees only batches.
 *
 * <p>Calls must not overlap, except that {@link #deliverResults} is independent of the others.
 */
public final class RequestChannel {
  static final Outcome.Unknown OVERLOADED = new Outcome.Unknown(Outcome.Reason.OVERLOADED);

  private static final Outcome.Unknown NO_LEADER = new Outcome.Unknown(Outcome.Reason.NO_LEADER);

  private static final int MAX_REQUEST_BYTES = Payload.ClientCommand.MAX_COMMAND_BYTES;

  private final GatewayIntake intake;
  private final StateMachine scopeMachine;
  private final Function<byte[], long[]> splitScopeLister;
  private final ChannelHost host;
  private final ResultDispatcher dispatcher;
  private final CommandCollector commands;
  private final QueryCollector queries;
  private final ColdWriteLimit.Charge coldCharge;

  // These count the requests since the batches were last closed.
  private int openCount;
  private long openBytes;
  private int refusedReadCount;
  private int refusedWriteCount;

  private boolean flushScheduled;

  /** {@code scopeMachine} is an instance that only this channel uses. */
  public RequestChannel(GatewayIntake intake, StateMachine scopeMachine, ChannelHost host) {
    this.intake = intake;
    this.scopeMachine = scopeMachine;
    splitScopeLister = command -> SplitScopes.listScopes(scopeMachine, command);
    this.host = host;
    dispatcher = new ResultDispatcher(intake, host);
    commands = new CommandCollector(intake, dispatcher, scopeMachine);
    queries = new QueryCollector(intake, dispatcher);
    coldCharge = intake.coldWrites.new Charge();
  }

  /**
   * Returns false, and counts a refusal, if the gateway is too overloaded for another read or
   * {@code write}. A caller may use this to refuse a request before it translates it.
   */
  public boolean checkCredit(boolean write) {
    scheduleFlush();
    if (intake.gate.hasRoom(openCount, openBytes)
        || (write && intake.gate.hasReserve())
        || intake.gate.isLeaderless()) {
      return true;
    }
    recordRefusal(write, OVERLOADED);
    return false;
  }

  private void recordRefusal(boolean write, Outcome.Unknown refusal) {
    refusedWriteCount += write ? 1 : 0;
    refusedReadCount += write ? 0 : 1;
    host.recordUnknownOutcome(refusal);
  }

  /**
   * Returns the outcome of a request that is invalid, is not enabled or has no credit. Otherwise it
   * returns null, and {@link #deliverResults} later calls {@code listener} exactly once.
   */
  public @Nullable Outcome addRequest(Request request, OutcomeListener listener, long requestId) {
    int sizeBytes = getSizeBytes(request);
    String violation = findViolatedLimit(request, sizeBytes);
    if (violation != null) {
      return new Outcome.Refused(violation);
    }
    if (request instanceof Request.Control control) {
      submitControlRequest(control, listener, requestId);
      return null;
    }
    Outcome notEnabled = intake.versionGate.checkRequest(request, scopeMachine);
    if (notEnabled != null) {
      return notEnabled;
    }
    scheduleFlush();
    long scope = computeScope(request);
    boolean blocked =
        request instanceof Request.Write(Payload.ClientCommand command)
            && intake.blockedScopes.blocksCommand(command.command(), scope, splitScopeLister);
    if (blocked && !intake.gate.hasRoomForBlockedWrite(openCount, openBytes)) {
      return recordFailure(Outcome.Unknown.LIMITED);
    }
    if (request instanceof Request.Read read && read.stale()) {
      if (!intake.staleReadLimit.admitsRead(openCount, openBytes)) {
        recordCallerRefusal();
        return OVERLOADED;
      }
    } else if (!admitRequest(request)) {
      // A client retries an overloaded replica only within its budget, and leaves it for no other.
      Outcome.Unknown refusal = intake.gate.isLeaderless() ? NO_LEADER : OVERLOADED;
      recordRefusal(request instanceof Request.Write, refusal);
      return refusal;
    }
    if (request instanceof Request.Write(Payload.ClientCommand command)) {
      ColdWriteLimit.Admission admission = coldCharge.admitWrite(command.command(), scope);
      if (admission == ColdWriteLimit.Admission.REFUSED) {
        return recordFailure(Outcome.Unknown.LIMITED);
      }
      blocked |= admission == ColdWriteLimit.Admission.COLD;
    }
    if (!tryCollectRequest(request, scope, blocked, listener, requestId)) {
      closeBatches();
      checkInvariant(
          tryCollectRequest(request, scope, blocked, listener, requestId),
          "an empty batch is full");
    }
    openCount++;
    openBytes += sizeBytes;
    return null;
  }

  /** Submits the requests since the last call. */
  public void flushBatches() {
    flushScheduled = false;
    closeBatches();
    if (refusedReadCount + refusedWriteCount > 0) {
      intake.loadMeter.recordRefusals(refusedReadCount, refusedWriteCount);
      refusedReadCount = 0;
      refusedWriteCount = 0;
    }
  }

  /** Calls the listeners of the outcomes that have arrived. */
  public void deliverResults() {
    dispatcher.deliverResults();
  }

  /** Counts the answer whose listener is running as overloaded. Only that listener may call it. */
  public void recordDiscardedAnswer() {
    dispatcher.recordDiscardedAnswer();
  }

  /** Counts a read or write that the caller has refused itself as failed, but not as demand. */
  public void recordCallerRefusal() {
    recordFailure(OVERLOADED);
  }

  private Outcome recordFailure(Outcome.Unknown outcome) {
    intake.loadMeter.recordOutcomes(0, 0, 1);
    host.recordUnknownOutcome(outcome);
    return outcome;
  }

  private boolean admitRequest(Request request) {
    return request instanceof Request.Write(Payload.ClientCommand command)
        ? intake.gate.admitWrite(
            command.clientId().randomBits(), command.command(), openCount, openBytes)
        : intake.gate.hasRoom(openCount, openBytes);
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      host.scheduleFlush();
    }
  }

  private long computeScope(Request request) {
    if (request instanceof Request.Write(Payload.ClientCommand command)) {
      return scopeMachine.getCommandScope(command.command());
    }
    return request instanceof Request.Read read
        ? scopeMachine.getQueryScope(read.query())
        : StateMachine.GLOBAL_SCOPE;
  }

  private boolean tryCollectRequest(
      Request request, long scope, boolean blocked, OutcomeListener listener, long requestId) {
    return request instanceof Request.Write(Payload.ClientCommand command)
        ? commands.tryAddCommand(command, scope, blocked, listener, requestId)
        : queries.tryAddRead((Request.ReadRequest) request, scope, listener, requestId);
  }

  private void closeBatches() {
    commands.closeBatches(this::submitBatch);
    queries.closeBatches(this::submitBatch);
    openCount = 0;
    openBytes = 0;
  }

  private void submitBatch(PendingBatch batch) {
    if (batch instanceof PendingCommandBatch writes) {
      // The first of the batches that close together carries their charge.
      writes.coldUnits = coldCharge.takeUnits();
    }
    if (batch.stale) {
      intake.staleReadLimit.addBatch(batch);
    } else {
      intake.gate.chargeBatch(batch);
    }
    host.submitBatch(batch);
  }

  private void submitControlRequest(
      Request.Control request, OutcomeListener listener, long requestId) {
    Waiters waiters = new Waiters(dispatcher);
    waiters.addWaiter(dispatcher.createUncountedListener(listener), requestId, 0);
    host.submitControlRequest(
        request,
        outcome -> {
          ResultBatch results = new ResultBatch(1);
          results.addOutcome(0, outcome);
          waiters.acceptResults(results);
        });
  }

  private static int getSizeBytes(Request request) {
    if (request instanceof Request.Read read) {
      return read.query().length;
    }
    return request instanceof Request.Write write ? write.command().command().length : 0;
  }

  private @Nullable String findViolatedLimit(Request request, int sizeBytes) {
    if (sizeBytes > MAX_REQUEST_BYTES) {
      return "a command or query may have " + MAX_REQUEST_BYTES + " bytes, not " + sizeBytes;
    }
    if (request instanceof Request.Write write && write.command().sequence() < 1) {
      return "sequence must be at least 1, not " + write.command().sequence();
    }
    if (request instanceof Request.MoveLeader(int target)
        && (target < 0 || target >= intake.replicaCount)) {
      return "target must be from 0 to " + (intake.replicaCount - 1) + ", not " + target;
    }
    return null;
  }
}
