package io.sunlog.simulator.benchmark;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.core.execution.machine.ExecutionState;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.server.http.JsonResponseWriter;
import io.sunlog.server.translation.AnswerEncoder;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.server.translation.Responses;
import io.sunlog.statemachine.StateMachine;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Measures the server's conversions of {@link SurgeTraffic}: requests, responses and feed pages.
 * Arguments: seconds of log time, and seed. It prints a checksum of all outputs.
 */
public final class TranslationBenchmark {
  private static final int READS_PER_WRITE = 4;
  private static final int RESPONSE_BYTES = 160;

  private final StateMachine inventory = new InventoryFactory().createEmpty();
  private final ExecutionState state =
      new ExecutionState(new SessionTable(Limits.DEFAULT), inventory);
  private final RequestTranslator requests = new RequestTranslator("benchmark");
  private final FeedTranslator feed =
      new FeedTranslator(
          "benchmark",
          new Membership(
              List.of(
                  new Membership.Member("a", "r"),
                  new Membership.Member("b", "r"),
                  new Membership.Member("c", "r"))));
  private final CostTable costs = new CostTable();
  private final CRC32C checksum = new CRC32C();
  private RequestBatch parsedBatch = RequestBatch.getDefaultInstance();
  private Response feedPage = Response.getDefaultInstance();

  private TranslationBenchmark() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      throw new IllegalArgumentException(
          "expected the arguments SECONDS SEED, not " + List.of(arguments));
    }
    SurgeTraffic traffic =
        new SurgeTraffic(
            SurgeTraffic.Variant.SURGE,
            1000 * Integer.parseInt(arguments[0]),
            Long.parseLong(arguments[1]));
    TranslationBenchmark benchmark = new TranslationBenchmark();
    List<LogEntry> entries = traffic.generateEntries();
    for (int number = 0; number < entries.size(); number++) {
      if (number == entries.size() / 3) {
        benchmark.costs.clearCosts(); // The first third warms up the compiler.
      }
      benchmark.runEntry(traffic, entries.get(number));
    }
    benchmark.costs.printCosts();
    System.out.printf("outputs %08x%n", benchmark.checksum.getValue());
  }

  private void runEntry(SurgeTraffic traffic, LogEntry entry) {
    FeedRecord record =
        requireNonNull(state.applyEntry(entry, null, new ExecutionTimer(null), Integer.MAX_VALUE));
    int writeCount = entry.getIndexCount();
    costs.measureCost("feed", writeCount, () -> translateFeedRecord(record));
    costs.measureCost("feed-protobuf", writeCount, () -> checksum.update(feedPage.toByteArray()));
    costs.measureCost("feed-json", writeCount, this::writeFeedAsJson);

    RequestBatch.Builder batch = RequestBatch.newBuilder();
    List<Outcome> outcomes = new ArrayList<>();
    EncodedFields.decodeFields(feedPage)
        .getLogPage()
        .getEntriesList()
        .forEach(e -> batch.addRequests(createWrite(e.getWrite())));
    for (AppliedEntry applied : record.expandCommands()) {
      outcomes.add(new Outcome.Written(applied.entry().getIndex(), applied.result()));
    }
    for (int count = 0; count < READS_PER_WRITE * writeCount; count++) {
      Query query = traffic.drawQuery(entry.getLogTimeMillis());
      batch.addRequests(createRead(query));
      byte[] result = inventory.executeQuery(QueryCodec.encodeQuery(query));
      outcomes.add(new Outcome.Answered(entry.getLastIndex(), ReadStrategy.LEASE, 0, result));
    }
    byte[] encoded = batch.build().toByteArray();
    costs.measureCost("parse", outcomes.size(), () -> parseBatch(encoded));
    costs.measureCost("request", outcomes.size(), this::translateRequests);
    costs.measureCost("response", outcomes.size(), () -> encodeResponses(outcomes));
  }

  private void translateFeedRecord(FeedRecord record) {
    ProtoOutput page = new ProtoOutput(RESPONSE_BYTES);
    for (AppliedEntry applied : record.expandCommands()) {
      int start = page.startMessage(LogPage.ENTRIES_FIELD_NUMBER);
      page.writeFields(feed.encodeEntry(applied).toByteArray());
      page.endMessage(start);
    }
    feedPage =
        EncodedFields.addEntries(
                Responses.createOk(), ByteString.copyFrom(page.getArray(), 0, page.getSize()))
            .build();
  }

  private void writeFeedAsJson() {
    checksum.update(JsonResponseWriter.encodeResponse(feedPage));
  }

  private void parseBatch(byte[] encoded) {
    try {
      parsedBatch = RequestBatch.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void translateRequests() {
    for (Request request : parsedBatch.getRequestsList()) {
      checksum.update(
          switch (requests.translateRequest(request)) {
            case io.sunlog.core.model.request.Request.Write write -> write.command().command();
            case io.sunlog.core.model.request.Request.Read read -> read.query();
            default -> throw new IllegalStateException(request + " is neither a write nor a read");
          });
    }
  }

  private void encodeResponses(List<Outcome> outcomes) {
    ProtoOutput output = new ProtoOutput(RESPONSE_BYTES * outcomes.size());
    long requestId = 0;
    for (Outcome outcome : outcomes) {
      int start = output.startMessage(ResponseBatch.RESPONSES_FIELD_NUMBER);
      output.writeNumber(Response.REQUEST_ID_FIELD_NUMBER, ++requestId);
      if (outcome instanceof Outcome.Answered answer) {
        AnswerEncoder.encodeAnswer(answer, output);
      } else {
        AnswerEncoder.encodeWriteResult((Outcome.Written) outcome, output);
      }
      output.endMessage(start);
    }
    checksum.update(output.getArray(), 0, output.getSize());
  }

  private static Request createWrite(WriteEntry write) {
    Request request = write.getRequest();
    var operation =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    var type = operation.getMessageType();
    Message identified =
        ((Message) request.getField(operation))
            .toBuilder()
                .setField(type.findFieldByName("client_id"), write.getClientId())
                .setField(type.findFieldByName("sequence"), write.getSequence())
                .build();
    return request.toBuilder().setField(operation, identified).build();
  }

  private static Request createRead(Query query) {
    Request.Builder request = Request.newBuilder();
    switch (query) {
      case Query.GetSeat get ->
          request.getGetSeatBuilder().setEventId(get.eventId()).setSeat(get.seat());
      case Query.GetSeatRange get ->
          request
              .getGetSeatRangeBuilder()
              .setEventId(get.eventId())
              .setFrom(get.from())
              .setCount(get.count());
      case Query.GetEvent get -> request.getGetEventBuilder().setEventId(get.eventId());
      default -> throw new IllegalArgumentException(query + " is not in the workload");
    }
    return request.build();
  }
}
