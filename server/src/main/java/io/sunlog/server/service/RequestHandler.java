package io.sunlog.server.service;

import io.sunlog.api.ProtoOutput;
import io.sunlog.api.StalenessField;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.RequestSubmitter;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.network.PollPacer;
import io.sunlog.server.security.Caller;
import io.sunlog.server.translation.AnswerEncoder;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.server.translation.Responses;
import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits and translates the requests of one connection or call, and their outcomes, on its event
 * loop.
 */
public final class RequestHandler implements RequestExecutor {
  private static final Set<OperationCase> CREDIT_FREE_OPERATIONS =
      EnumSet.of(
          OperationCase.GET_STATUS,
          OperationCase.CREATE_CLIENT,
          OperationCase.READ_LOG,
          OperationCase.MOVE_LEADER,
          OperationCase.GET_POLICY,
          OperationCase.SET_POLICY,
          OperationCase.ANNOUNCE_SALE,
          OperationCase.RECOVER,
          OperationCase.EXPLAIN_CONTROLLER);

  /** A refusal would be no smaller than an answer of this size. */
  private static final int MAX_UNCONDITIONAL_ANSWER_BYTES = 128;

  /** What a request retains until its outcome, unless it is part of a batch with credits. */
  private static final int UNBATCHED_REQUEST_BYTES = 512;

  private final RequestService service;
  private final RequestSubmitter submitter;
  private final RequestTranslator translator;
  private final ClientNetwork network;
  private final ResponseSink sink;
  private final MemoryAccount account;
  private final PollPacer.LoopCounter counter;
  private final Listener listener;

  /** Takes the outcomes of the requests that share a deadline and the encoding of their answers. */
  private final class Listener implements OutcomeListener {
    /** On the clock of {@link System#nanoTime}. */
    final OptionalLong deadlineNanos;

    private final BiConsumer<Outcome.Answered, ProtoOutput> answerEncoder;
    private final BatchClock.@Nullable IssuedToken token;

    Listener(
        OptionalLong deadlineNanos,
        BiConsumer<Outcome.Answered, ProtoOutput> answerEncoder,
        BatchClock.@Nullable IssuedToken token) {
      this.answerEncoder = answerEncoder;
      this.deadlineNanos = deadlineNanos;
      this.token = token;
    }

    @Override
    public void handleOutcome(long requestId, long sequence, Outcome outcome) {
      RequestHandler.this.handleOutcome(requestId, sequence, outcome, answerEncoder, token);
    }

    @Override
    public boolean isAbandoned() {
      return isClientGone()
          || (deadlineNanos.isPresent() && System.nanoTime() - deadlineNanos.getAsLong() >= 0);
    }
  }

  private record SeatMapListener(Caller caller, OutcomeListener next) implements OutcomeListener {
    @Override
    public void handleOutcome(long requestId, long sequence, Outcome outcome) {
      if (outcome instanceof Outcome.Answered answer) {
        caller.chargeSeatMap(answer.result().length);
      }
      next.handleOutcome(requestId, sequence, outcome);
    }

    @Override
    public boolean isAbandoned() {
      return next.isAbandoned();
    }
  }

  RequestHandler(
      RequestService service,
      RequestSubmitter submitter,
      RequestTranslator translator,
      ClientNetwork network,
      ResponseSink sink,
      MemoryAccount account) {
    this.account = account;
    this.service = service;
    this.submitter = submitter;
    this.translator = translator;
    this.network = network;
    this.sink = sink;
    counter = network.getCurrentLoopCounter();
    listener = new Listener(sink.getDeadlineNanos(), AnswerEncoder::encodeAnswer, null);
  }

  @Override
  public BooleanSupplier startBatch(Caller caller, EncodedRequests batch) {
    BatchClock clock = service.createClock(batch.getHeader());
    Listener batchListener =
        new Listener(batch.computeDeadlineNanos(), AnswerEncoder::encodeAnswer, null);
    return batch.iterateRequests(
        sink,
        slice -> {
          long requestId = slice.requestId();
          if (batch.acceptsStaleness(slice) || admitOperation(slice.operation(), requestId)) {
            executeRequest(caller, batch.parseRequest(slice), requestId, clock, batchListener);
          }
        });
  }

  @Override
  public void executeRequest(Caller caller, io.sunlog.api.v1.Request request, long requestId) {
    // A stale read needs no credit. The submitter admits it, or its linearizable replacement.
    if (StalenessField.readFrom(request) > 0
        || admitOperation(request.getOperationCase(), requestId)) {
      executeRequest(
          caller,
          request,
          requestId,
          service.createClock(RequestBatch.getDefaultInstance()),
          listener);
    }
  }

  /** Refuses a read or write of the inventory that has no credit, and returns false then. */
  private boolean admitOperation(OperationCase operation, long requestId) {
    boolean admitted =
        CREDIT_FREE_OPERATIONS.contains(operation)
            || submitter.checkCredit(WriteIdentity.isWrite(operation));
    if (!admitted) {
      sink.addEncoded(
          requestId,
          service.getOverloadedResponse(),
          (fields, output) -> output.writeFields(fields));
    }
    return admitted;
  }

  private void executeRequest(
      Caller caller,
      io.sunlog.api.v1.Request request,
      long requestId,
      BatchClock clock,
      Listener batchListener) {
    Response.Builder refusal = caller.admitRequest(request);
    if (refusal != null) {
      if (refusal.getReason().equals(Responses.OVERLOADED)) {
        recordRefusal(request.getOperationCase());
      }
      sendResponse(requestId, refusal);
      return;
    }
    try {
      switch (request.getOperationCase()) {
        case GET_STATUS ->
            sink.addEncoded(
                requestId,
                clock.issueToken(),
                (token, output) -> {
                  token.encodeFields(output);
                  service.encodeStatus(request.getGetStatus().getCached(), output);
                });
        case READ_LOG,
            GET_POLICY,
            MOVE_LEADER,
            SET_POLICY,
            ANNOUNCE_SALE,
            RECOVER,
            EXPLAIN_CONTROLLER ->
            executeUnbatched(request, requestId);
        default -> submitRequest(caller, request, requestId, clock, batchListener);
      }
    } catch (IllegalArgumentException invalid) {
      sendResponse(requestId, Responses.createInvalid(invalid));
    }
  }

  private void recordRefusal(OperationCase operation) {
    if (CREDIT_FREE_OPERATIONS.contains(operation)) {
      recordOverload();
    } else {
      submitter.recordRefusal(WriteIdentity.isWrite(operation));
    }
  }

  @Override
  public void recordOverload() {
    service.recordOverload();
  }

  private void submitRequest(
      Caller caller,
      io.sunlog.api.v1.Request request,
      long requestId,
      BatchClock clock,
      Listener batchListener) {

    Request translated = translator.translateRequest(request);
    OutcomeListener outcomeListener = batchListener;
    if (translated instanceof Request.Read read) {
      CallerTime callerTime = clock.parseCallerTime(request);
      int maxStalenessMillis = StalenessField.readFrom(request);
      int stalenessMillis =
          maxStalenessMillis == 0 ? -1 : service.measureStalenessMillis(maxStalenessMillis);
      boolean stale = stalenessMillis >= 0;
      translated = new Request.Read(read.query(), stale ? null : callerTime, stale);
      if (stale) {
        outcomeListener =
            new Listener(
                batchListener.deadlineNanos,
                (answer, output) ->
                    AnswerEncoder.encodeStaleAnswer(answer, stalenessMillis, output),
                null);
      } else if (!clock.hasIssuedToken()) {
        BatchClock.IssuedToken token = clock.issueToken();
        outcomeListener = new Listener(batchListener.deadlineNanos, token::encodeAnswer, token);
      }
    } else if (translated instanceof Request.Control) {
      MemoryAccount.Charge charge = chargeRequest(requestId);
      if (charge == null) {
        return;
      }
      outcomeListener =
          (id, sequence, outcome) -> {
            charge.setBytes(0);
            listener.handleOutcome(id, sequence, outcome);
          };
    }
    if (request.hasGetSeatMap()) {
      outcomeListener = new SeatMapListener(caller, outcomeListener);
    }
    counter.recordRequest();
    submitter.submitRequest(translated, outcomeListener, requestId);
  }

  private void handleOutcome(
      long requestId,
      long sequence,
      Outcome outcome,
      BiConsumer<Outcome.Answered, ProtoOutput> answerEncoder,
      BatchClock.@Nullable IssuedToken token) {
    counter.recordReply();
    try {
      if (!isClientGone()) {
        sendOutcome(requestId, sequence, outcome, answerEncoder, token);
      }
    } catch (RuntimeException | Error failure) {
      account.failConnection(failure);
    }
  }

  private void sendOutcome(
      long requestId,
      long sequence,
      Outcome outcome,
      BiConsumer<Outcome.Answered, ProtoOutput> answerEncoder,
      BatchClock.@Nullable IssuedToken token) {
    if (outcome instanceof Outcome.Answered answer && hasCapacity(answer)) {
      sink.addEncoded(requestId, answer, answerEncoder);
    } else if (outcome instanceof Outcome.Written written) {
      sink.addEncoded(requestId, written, AnswerEncoder::encodeWriteResult);
    } else {
      Response.Builder response;
      if (outcome instanceof Outcome.Answered) {
        submitter.recordDiscardedAnswer();
        response = Responses.createUnknown(Responses.OVERLOADED, MemoryAccount.REFUSAL_MESSAGE);
      } else {
        response = translator.translateOutcome(sequence, outcome);
      }
      sendResponse(requestId, token == null ? response : token.addFields(response));
    }
  }

  private boolean hasCapacity(Outcome.Answered answer) {
    int sizeBytes = answer.result().length;
    return sizeBytes <= MAX_UNCONDITIONAL_ANSWER_BYTES || account.hasCapacity(sizeBytes);
  }

  private void executeUnbatched(io.sunlog.api.v1.Request request, long requestId) {
    Executor eventLoop = network.getCurrentEventLoop();
    MemoryAccount.Charge charge = chargeRequest(requestId);
    if (charge == null) {
      return;
    }
    try {
      service.executeUnbatched(
          request,
          charge,
          response -> {
            try {
              eventLoop.execute(() -> finishUnbatched(requestId, response, charge));
            } catch (RejectedExecutionException stopped) {
              // The server is stopping and has closed the connection.
            }
          });
    } catch (IllegalArgumentException invalid) {
      finishUnbatched(requestId, Responses.createInvalid(invalid), charge);
    }
  }

  /** Returns the charge of a request that takes no credit, or refuses it and returns null. */
  private MemoryAccount.@Nullable Charge chargeRequest(long requestId) {
    MemoryAccount.Charge charge = account.createProcessingCharge();
    if (charge.trySetBytes(UNBATCHED_REQUEST_BYTES)) {
      return charge;
    }
    recordOverload();
    sendResponse(
        requestId, Responses.createUnknown(Responses.OVERLOADED, MemoryAccount.REFUSAL_MESSAGE));
    return null;
  }

  private void finishUnbatched(
      long requestId, Response.Builder response, MemoryAccount.Charge charge) {
    // The sink charges a feed page from here on.
    charge.setBytes(0);
    try {
      if (!isClientGone()) {
        sendResponse(requestId, response);
      }
    } catch (RuntimeException | Error failure) {
      account.failConnection(failure);
    }
  }

  private void sendResponse(long requestId, Response.Builder response) {
    sink.addResponse(requestId, response.build());
  }

  private boolean isClientGone() {
    return account.isClosed() || sink.isClosed();
  }
}
