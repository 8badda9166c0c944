package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Three healthy replicas behind links of 1 MB/s, on which probes wait behind a large message. */
class LargeMessageTest extends ClientFixture {
  private static final int BYTES_PER_MILLISECOND = 1000;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private int bytesPerMillisecond = BYTES_PER_MILLISECOND;
  private int segmentBytes = 16 * BYTES_PER_MILLISECOND;

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "GRPC"})
  void largeResponseArrives(Transport transport) throws Exception {
    assertResponseArrives(transport, 1_500_000);
  }

  @Test
  void responseOutlastsTheAttemptTimeout() throws Exception {
    assertResponseArrives(Transport.STREAM, 9_000_000);
  }

  @Test
  void largeRequestIsAnswered() throws Exception {
    SunlogClient client = connectThroughProxies(Transport.STREAM, FakeReplica.OK);

    Result<?> result = client.getInventory().appendRecord(ByteString.copyFrom(new byte[1_500_000]));

    assertThat(result.getReason()).isEmpty();
  }

  @Test
  void requestThatOutlastsTheAttemptTimeoutIsAnswered() throws Exception {
    bytesPerMillisecond = 100;
    SunlogClient client = connectThroughProxies(Transport.STREAM, FakeReplica.OK);

    Result<?> result = client.getInventory().appendRecord(ByteString.copyFrom(new byte[900_000]));

    assertThat(result.getReason()).isEmpty();
  }

  @Test
  void largeRequestIsNotRepeatedWhileProbesOvertakeIt() {
    SimulatedClient client = new SimulatedClient();
    Request.Builder request = Request.newBuilder();
    request.getAppendRecordBuilder().setData(ByteString.copyFrom(new byte[400_000]));
    client.onlyRequest = request.build();
    List.of(client.leader, client.neighbor, client.far)
        .forEach(replica -> replica.executionMillis = 9_500);

    client.runLoad(1, 1);
    client.runLoad(10_000, 0);

    assertThat(client.completions).hasSize(1);
    assertThat(client.countAttempts()).isEqualTo(1);
  }

  @Test
  void largeRequestLeavesTwoFailedReplicasWithinTenSeconds() {
    SimulatedClient client = new SimulatedClient();
    Request.Builder request = Request.newBuilder();
    request.getAppendRecordBuilder().setData(ByteString.copyFrom(new byte[440_000]));
    client.onlyRequest = request.build();
    client.leader.killProcess();
    client.neighbor.pauseProcess();

    client.runLoad(1, 1);
    client.runLoad(10_000, 0);

    assertThat(client.completions).hasSize(1);
    assertThat(client.far.attemptCount).isEqualTo(1);
  }

  @Test
  void slowUploadToALiveReplicaIsSentOnce() {
    SimulatedClient client = createUploadingClient(16_000);

    client.runLoad(1, 1);
    client.runLoad(20_000, 0);

    assertUploadSucceeded(client);
    assertThat(client.countAttempts()).isEqualTo(1);
    assertThat(List.of(client.leader, client.neighbor))
        .allMatch(replica -> replica.openConnectionCount == 1);
  }

  @Test
  void slowUploadLeavesReplicasThatPauseDuringIt() {
    SimulatedClient client = createUploadingClient(16_000);
    client.runLoad(1, 1);
    client.runLoad(2_000, 0);

    client.leader.pauseProcess();
    client.neighbor.pauseProcess();
    client.runLoad(4_100, 0);

    assertUploadSucceeded(client);
  }

  @Test
  void largeRequestLeavesSilentConnectionsToLiveReplicas() {
    SimulatedClient client = createUploadingClient(0);
    client.leader.silenceConnections();
    client.neighbor.silenceConnections();

    client.runLoad(1, 1);
    client.runLoad(4_100, 0);

    assertUploadSucceeded(client);
  }

  @Test
  void smallRequestsLeaveAConnectionThatFallsSilentDuringAnUpload() {
    SimulatedClient client = startUploadOnFailingConnection(Transport.STREAM);

    client.onlyRequest = null;
    client.runLoad(10, 1);
    client.runLoad(7_000, 0);

    assertThat(client.completions)
        .extracting(SimulatedClient.Completion::response)
        .hasSize(10)
        .containsOnly(FakeReplica.OK);
  }

  @Test
  void uploadOnAConnectionThatFallsSilentSucceedsWithinItsTimeout() {
    SimulatedClient client = startUploadOnFailingConnection(Transport.STREAM);

    client.runLoad(15_000, 0);

    assertUploadSucceeded(client);
    client.runLoad(7_000, 0);
    assertThat(client.leader.openConnectionCount).isEqualTo(1);
  }

  @Test
  void uploadOnAConnectionThatFallsSilentSucceedsWithinTenSeconds() {
    SimulatedClient client = startUploadOnFailingConnection(Transport.STREAM);

    client.runLoad(10_000, 0);

    assertUploadSucceeded(client);
  }

  @Test
  void httpUploadOnAConnectionThatFallsSilentSucceedsWithinItsTimeout() {
    SimulatedClient client = startUploadOnFailingConnection(Transport.HTTP);

    client.runLoad(15_000, 0);

    assertUploadSucceeded(client);
  }

  @Test
  void httpUploadOnAConnectionThatFallsSilentSucceedsWithinTenSeconds() {
    SimulatedClient client = startUploadOnFailingConnection(Transport.HTTP);

    client.runLoad(10_000, 0);

    assertUploadSucceeded(client);
  }

  @Test
  void firstAttemptOfAHedgedUploadCompletesIt() {
    SimulatedClient client = createUploadingClient(20_000);
    client.far.uploadNanosPerByte = 20_000;

    client.runLoad(1, 1);
    client.runLoad(15_000, 0);

    assertUploadSucceeded(client);
    assertThat(client.countAttempts()).isEqualTo(2);
  }

  @Test
  void lostProbeBeforeAnUploadExpires() {
    SimulatedClient client = createUploadingClient(0);
    client.leader.silenceConnections();
    client.runLoad(1, 1);

    client.runLoad(5_000, 0);

    assertUploadSucceeded(client);
    assertThat(client.leader.countPendingDiscardedRequests())
        .as("only the liveness probe is pending")
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"30000, 32000", "30000, 128000", "100, 10000000"})
  void requestBelowTheLargeSizeOutlastsTheLivenessTimeout(int sizeBytes, long nanosPerByte) {
    SimulatedClient client = createUploadingClient(nanosPerByte);
    client.far.uploadNanosPerByte = nanosPerByte;
    Request.Builder request = Request.newBuilder();
    request.getAppendRecordBuilder().setData(ByteString.copyFrom(new byte[sizeBytes]));
    client.onlyRequest = request.build();

    client.runLoad(1, 1);
    client.runLoad(15_000, 0);

    assertUploadSucceeded(client);
    assertThat(client.countAttempts()).isLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "GRPC"})
  void responseArrivesIfEachFrameOutlastsTheLivenessTimeout(Transport transport) throws Exception {
    bytesPerMillisecond = 20;
    segmentBytes = 1400;
    assertResponseArrives(transport, 100_000);
  }

  @Test
  void feedPageOutlastsTheStallTimeout() throws Exception {
    Response.Builder page = FakeReplica.OK.toBuilder().setMessage("x".repeat(2_500_000));
    page.getLogPageBuilder().setNextIndex(2).addEntriesBuilder().setIndex(1);
    SunlogClient client = connectThroughProxies(Transport.STREAM, page.build());
    var request = ReadLogRequest.newBuilder().setFrom(1).build();

    try (ChangeFeed feed = new ChangeFeed(client, request, Duration.ofSeconds(1))) {
      assertThat(feed.pollEntries(Duration.ofSeconds(25))).hasSize(1);
    }
  }

  @AfterEach
  void stopProxies() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    executor.shutdownNow();
  }

  /** Returns a client of 700 kB requests. The upload time applies to the two near replicas. */
  private static SimulatedClient createUploadingClient(long uploadNanosPerByte) {
    return createUploadingClient(Transport.STREAM, uploadNanosPerByte);
  }

  private static SimulatedClient createUploadingClient(
      Transport transport, long uploadNanosPerByte) {
    SimulatedClient client = new SimulatedClient(options -> options.setTransport(transport));
    Request.Builder request = Request.newBuilder();
    request.getAppendRecordBuilder().setData(ByteString.copyFrom(new byte[700_000]));
    client.onlyRequest = request.build();
    client.leader.uploadNanosPerByte = uploadNanosPerByte;
    client.neighbor.uploadNanosPerByte = uploadNanosPerByte;
    return client;
  }

  /** Only the leader is reachable, and its connection falls silent during the upload. */
  private static SimulatedClient startUploadOnFailingConnection(Transport transport) {
    SimulatedClient client = createUploadingClient(transport, 0);
    client.neighbor.killProcess();
    client.far.killProcess();
    client.runLoad(1_000, 0);
    client.leader.silencesAtNextRecord = true;
    client.runLoad(1, 1);
    return client;
  }

  private static void assertUploadSucceeded(SimulatedClient client) {
    assertThat(client.completions)
        .extracting(SimulatedClient.Completion::response)
        .containsExactly(FakeReplica.OK);
  }

  private void assertResponseArrives(Transport transport, int sizeBytes) throws Exception {
    Response response = FakeReplica.OK.toBuilder().setMessage("x".repeat(sizeBytes)).build();
    SunlogClient client = connectThroughProxies(transport, response);

    Result<?> result = client.getInventory().readLog(ReadLogRequest.getDefaultInstance());

    assertThat(result.getReason()).isEmpty();
    assertThat(result.response().getMessage().length()).isEqualTo(sizeBytes);
  }

  private SunlogClient connectThroughProxies(Transport transport, Response response)
      throws Exception {
    List<String> endpoints = new ArrayList<>();
    for (String id : List.of("a", "b", "c")) {
      FakeReplica replica = startReplica(id, 0);
      replica.handler = request -> response;
      replica.feedHandler = request -> List.of(response);
      endpoints.add(startProxy(Integer.parseInt(replica.getAddress().split(":", -1)[1])));
    }
    SunlogClient client =
        connectClient(
            new ClientOptions(endpoints)
                .setTransport(transport)
                .setTimeout(Duration.ofSeconds(30)));
    waitUntil(() -> client.getReachableReplicas().size() == endpoints.size());
    return client;
  }

  private String startProxy(int targetPort) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    ServerSocket listener = new ServerSocket(0, 8, loopback);
    listeners.add(listener);
    executor.execute(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              Socket replica = new Socket(loopback, targetPort);
              executor.execute(() -> copyBytes(client, replica));
              executor.execute(() -> copyBytes(replica, client));
            }
          } catch (IOException expected) {
            // The test has ended.
          }
        });
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private void copyBytes(Socket source, Socket target) {
    byte[] buffer = new byte[segmentBytes];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        target.getOutputStream().write(buffer, 0, length);
        Thread.sleep(length / bytesPerMillisecond);
      }
    } catch (IOException | InterruptedException expected) {
      // One end has closed, or the test has ended.
    }
  }
}
