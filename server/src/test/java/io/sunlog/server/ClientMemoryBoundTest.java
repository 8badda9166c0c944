package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Row;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.server.RawHttpClient.Answer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests that no client takes more than the replica's budget, or keeps it from other clients. */
@Timeout(120)
class ClientMemoryBoundTest {
  private static final int MIB = 1 << 20;
  private static final String RANGE_REQUEST =
      RawHttpClient.formatRequest("GET", "/v1/events/e/seats", "");

  private AdapterFixture fixture;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws IOException {
    fixture = new AdapterFixture(TestConfigurations.createCluster(directory, 1).getFirst(), 1000);
  }

  @AfterEach
  void closeResources() throws Exception {
    fixture.closeResources();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void healthServiceRetainsNoLongName(String compression) throws Exception {
    var health = HealthGrpc.newBlockingStub(fixture.connectGrpc(null)).withCompression(compression);
    var request = HealthCheckRequest.newBuilder().setService("s".repeat(500_000)).build();

    assertThatThrownBy(() -> health.watch(request).next())
        .hasMessageStartingWith("RESOURCE_EXHAUSTED");
    assertThat(health.watch(HealthCheckRequest.getDefaultInstance())).hasNext();
  }

  @Test
  void bodiesOfHealthChecksTakeNoMemory() throws Exception {
    assertThat(completeUploads("GET", "/livez", 64)).map(Answer::status).containsOnly(200);
  }

  @Test
  void incompleteBodiesBeyondTheBudgetAreRefused() throws Exception {
    List<Answer> answers = completeUploads("POST", "/v1/log", 64);

    assertThat(answers).map(Answer::status).containsOnly(400, 503);
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  @Test
  void incompleteHeadsAreCharged() throws Exception {
    RawHttpClient client = fixture.connectHttp();

    client.sendText("GET /livez HTTP/1.1\r\nHost: localhost\r\n" + "a:b\r\n".repeat(1500) + "c");

    await().until(() -> fixture.memory.getUsedBytes() > 100_000);
    client.sendText(":d\r\n\r\n");
    assertThat(client.readAnswer().status()).isEqualTo(200);
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  @ParameterizedTest
  @CsvSource({"1, 3000", "8000, 200"})
  void connectionWithIncompleteMessagesBeyondTheBudgetIsClosed(int frameBytes, int callCount)
      throws Exception {
    AtomicLong peakBytes = new AtomicLong();
    var client = new RawGrpcClient(fixture.connectSocket(fixture.configuration.grpcAddress()));
    List<Integer> streamIds = new ArrayList<>();
    while (streamIds.size() < callCount) {
      streamIds.add(client.startCall(SunlogGrpc.getExecuteMethod()));
    }

    assertThatThrownBy(
            () -> {
              for (int streamId : streamIds) {
                client.sendData(streamId, ByteBuffer.allocate(5).putInt(1, 4 * MIB).array());
                for (int frameCount = 0; frameCount < 50; frameCount++) {
                  client.sendData(streamId, new byte[frameBytes]);
                }
                client.exchangeSettings();
                peakBytes.accumulateAndGet(fixture.memory.getUsedBytes(), Math::max);
              }
            })
        .isInstanceOf(IOException.class);

    assertThat(peakBytes.get()).isBetween(31L * MIB, 32L * MIB);
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  @Test
  void unaryRequestIsOverloadedUntilStalledUploadsAreClosed() throws Exception {
    var stalled = new RawGrpcClient(fixture.connectSocket(fixture.configuration.grpcAddress()));
    for (int callCount = 0; callCount < 46; callCount++) {
      int streamId = stalled.startCall(SunlogGrpc.getExecuteMethod());
      stalled.sendData(streamId, ByteBuffer.allocate(5).putInt(1, 4 * MIB).array());
      for (int frameCount = 0; frameCount < 30; frameCount++) {
        stalled.sendData(streamId, new byte[16 << 10]);
      }
      stalled.exchangeSettings();
    }
    var stub = SunlogGrpc.newBlockingStub(fixture.connectGrpc(null));
    var request = CreateEventRequest.newBuilder().setEventId("e".repeat(3 * MIB)).build();

    assertThat(stub.createEvent(request).getReason()).isEqualTo("overloaded");
    fixture.clockNanos.addAndGet(Duration.ofSeconds(2).toNanos());

    assertThat(stub.createEvent(request).getReason()).startsWith("invalid");
    assertThatThrownBy(stalled::exchangeSettings).isInstanceOf(IOException.class);
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  @Test
  void unreadRefusalsOfUnaryCallsAreCharged() throws Exception {
    var other = fixture.memory.openAccount(() -> true, () -> {}).createProcessingCharge();
    long admissionLimitBytes = fixture.memory.getLimitBytes() / 4 * 3;
    other.setBytes(admissionLimitBytes);
    var client = new RawGrpcClient(fixture.connectSocket(fixture.configuration.grpcAddress()));

    client.startBuffering();
    for (int count = 0; count < 2000; count++) {
      client.sendLastMessage(client.startCall(SunlogGrpc.getCreateClientMethod()), new byte[0]);
    }
    client.exchangeSettings();

    // The client's window admits fewer than 700 refusals.
    assertThat(fixture.memory.getUsedBytes() - admissionLimitBytes).isGreaterThan(MIB);
  }

  @Test
  void unreadUnaryResponsesStayWithinTheBudget() throws Exception {
    ManagedChannel channel = fixture.connectGrpc(null);
    var request = GetSeatRangeRequest.newBuilder().setEventId("e").build();
    List<ClientCall<?, ?>> calls = new ArrayList<>();
    List<CompletableFuture<String>> reasons = new ArrayList<>();
    while (calls.size() < 100) {
      var call = channel.newCall(SunlogGrpc.getGetSeatRangeMethod(), CallOptions.DEFAULT);
      CompletableFuture<String> reason = new CompletableFuture<>();
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onMessage(Response response) {
              reason.complete(response.getReason());
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              reason.complete(status.toString());
            }
          },
          new Metadata());
      call.sendMessage(request);
      call.halfClose();
      calls.add(call);
      reasons.add(reason);
    }

    fixture.answerRequests(calls.size(), AdapterFixture.createSeatRange(MIB));
    calls.forEach(call -> call.request(2));

    List<String> outcomes = reasons.stream().map(CompletableFuture::join).toList();
    assertThat(outcomes).containsOnly("", "overloaded");
    assertThat((long) Collections.frequency(outcomes, "") * MIB)
        .isLessThan(fixture.memory.getLimitBytes());
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  @Test
  void stalledHttpReadersShareOneBudgetAndYieldItToHealthyOnes() throws Exception {
    Outcome range = AdapterFixture.createSeatRange(MIB);
    List<RawHttpClient> stalledClients = new ArrayList<>();
    while (stalledClients.size() < 8) {
      stalledClients.add(fixture.connectHttp());
      stalledClients.getLast().sendText(RANGE_REQUEST.repeat(30));
      fixture.answerRequests(30, range);
    }
    RawHttpClient healthy = fixture.connectHttp();

    healthy.sendText(RANGE_REQUEST);
    fixture.answerRequests(1, AdapterFixture.createSeatRange(20_000));
    assertThat(healthy.readAnswer().status()).isEqualTo(200);
    // A stalled connection makes progress until the kernel's buffers are full.
    await()
        .until(
            () -> {
              fixture.clockNanos.addAndGet(Duration.ofSeconds(2).toNanos());
              healthy.sendText(RANGE_REQUEST);
              fixture.answerRequests(1, AdapterFixture.createSeatRange(7 * MIB));
              return healthy.readAnswer().status() == 200;
            });

    // The kernel holds up to 4 responses for each connection.
    assertThat(stalledClients.stream().mapToInt(client -> countSuccesses(client, 30)).sum())
        .isLessThan((int) (fixture.memory.getLimitBytes() / MIB) + 4 * stalledClients.size());
  }

  @Test
  void batchOfStatusRequestsProceedsOnlyAsItsResponsesAreRead() throws Exception {
    int statusCount = 100_000;
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    for (int requestId = 1; requestId <= statusCount; requestId++) {
      batch.addRequestsBuilder().setRequestId(requestId).getGetStatusBuilder();
    }
    batch.addRequestsBuilder().getGetSeatBuilder().setEventId("e");
    var call = SunlogGrpc.newBlockingV2Stub(fixture.connectGrpc(null)).execute();

    call.write(batch.build());
    long responseCount = call.read().getResponsesCount();

    assertThat(fixture.node.submissions).isEmpty();
    while (responseCount < statusCount) {
      for (Response response : call.read().getResponsesList()) {
        assertThat(response.getRequestId()).isEqualTo(++responseCount);
        assertThat(response.hasStatus()).isTrue();
      }
    }
    fixture.answerRequests(1, AdapterFixture.createSeatRange(1));
    call.halfClose();
    assertThat(call.read().getResponsesCount()).isOne();
    assertThat(call.read()).isNull();
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  @Test
  void pendingRequestsForClientIdsStayWithinTheBudget() throws Exception {
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    while (batch.getRequestsCount() < 100_000) {
      batch.addRequestsBuilder().getCreateClientBuilder();
    }
    batch.addRequestsBuilder().getGetStatusBuilder();
    var call = SunlogGrpc.newBlockingV2Stub(fixture.connectGrpc(null)).execute();

    call.write(batch.build());
    List<Response> responses = new ArrayList<>();
    while (responses.isEmpty() || !responses.getLast().hasStatus()) {
      responses.addAll(call.read().getResponsesList());
    }

    assertThat(fixture.node.submissions.size())
        .isBetween(10_000, 40_000)
        .isEqualTo(batch.getRequestsCount() - responses.size());
    assertThat(responses.getFirst().getReason()).isEqualTo("overloaded");
  }

  @Test
  void requestOfMillionsOfEmptyMessagesIsRefusedUnparsed() throws Exception {
    CreateEventRequest.Builder request = CreateEventRequest.newBuilder();
    request
        .addSectionsBuilder()
        .addAllRows(Collections.nCopies(2_000_000, Row.getDefaultInstance()));
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch.addRequestsBuilder().setCreateEvent(request);
    var stub = SunlogGrpc.newBlockingV2Stub(fixture.connectGrpc(null));
    var stream = stub.execute();

    stream.write(batch.build());

    assertThat(stream.read().getResponses(0).getReason()).isEqualTo("too_large");
    assertThat(stub.createEvent(request.build()).getReason()).isEqualTo("too_large");
    String body = "{'sections':[" + "{},".repeat(300_000) + "{}]}";
    assertThat(fixture.connectHttp().sendPost("/v1/events", body).status()).isEqualTo(413);
  }

  @Test
  void failureToEncodeAnAnswerClosesOnlyItsConnection() throws Exception {
    RawHttpClient client = fixture.connectHttp();
    client.sendText(RANGE_REQUEST);

    fixture.answerRequests(1, new Outcome.Answered(1, ReadStrategy.LEADER, 0, new byte[] {-1}));

    assertThat(client.isAtEndOfInput()).isTrue();
    assertThat(fixture.connectHttp().sendGet("/v1/status").status()).isEqualTo(200);
  }

  /** Sends all but the last byte of {@code count} bodies of 1 MiB, and then their last bytes. */
  private List<Answer> completeUploads(String method, String url, int count) throws Exception {
    String request = RawHttpClient.formatRequest(method, url, " ".repeat(MIB));
    List<RawHttpClient> clients = new ArrayList<>();
    while (clients.size() < count) {
      clients.add(fixture.connectHttp());
      clients.getLast().sendText(request.substring(0, request.length() - 1));
    }
    List<Answer> answers = new ArrayList<>();
    for (RawHttpClient client : clients) {
      client.sendText(" ");
      answers.add(client.readAnswer());
    }
    return answers;
  }

  private static int countSuccesses(RawHttpClient client, int requestCount) {
    int successCount = 0;
    try {
      for (int index = 0; index < requestCount; index++) {
        successCount += client.readAnswer().status() == 200 ? 1 : 0;
      }
    } catch (IOException closed) {
      // The replica has discarded the remaining responses.
    }
    return successCount;
  }
}
