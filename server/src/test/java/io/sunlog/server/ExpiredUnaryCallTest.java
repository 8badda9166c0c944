package io.sunlog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Timeouts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The socket of an overloaded replica holds a plain stub's calls, then their cancellations, then a
 * retry. Work for the cancelled calls delays the retry until it expires too.
 */
@Timeout(60)
class ExpiredUnaryCallTest {
  private static final int BACKLOG_CALL_COUNT = 50;

  private AdapterFixture fixture;
  private RawGrpcClient client;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws Exception {
    fixture = new AdapterFixture(TestConfigurations.createCluster(directory, 1).getFirst(), 3);
    client = new RawGrpcClient(fixture.connectSocket(fixture.configuration.grpcAddress()));
  }

  @AfterEach
  void closeResources() throws Exception {
    fixture.closeResources();
  }

  @Test
  void liveCallsOfABacklogAreSubmitted() throws Exception {
    sendBacklog();
    client.exchangeSettings();

    for (int count = 0; count < BACKLOG_CALL_COUNT; count++) {
      assertThat(takeQuery()).contains("backlog");
    }
  }

  @Test
  void callsThatWereCancelledInTheSocketAreNotSubmitted() throws Exception {
    for (int streamId : sendBacklog()) {
      client.cancelCall(streamId);
    }
    client.sendLastMessage(client.startCall(SunlogGrpc.getGetSeatMethod()), createRead("retry"));
    client.exchangeSettings();

    assertThat(takeQuery()).contains("retry");
  }

  /** HANG-170: decoding the backlogs of a storm took seconds, in which every new call expired. */
  @Test
  void longCancelledBacklogIsDroppedAndTheStartedCallIsAnswered() throws Exception {
    int startedId = client.startCall(SunlogGrpc.getGetSeatMethod());
    client.sendLastMessage(startedId, createRead("started"));
    ManualNode.Submission started = fixture.node.submissions.take();

    sendLongCancelledBacklog();
    client.sendLastMessage(client.startCall(SunlogGrpc.getGetSeatMethod()), createRead("later"));
    client.exchangeSettingsUntilGoAway();

    assertThat(client.getGoAwayStreamId()).isEqualTo(startedId);
    started.callback().accept(new Outcome.NotEnabled("version 2"));
    assertThat(client.readAnsweredStreamId()).isEqualTo(startedId);
    assertThat(fixture.node.submissions).isEmpty();
  }

  /** HANG-802. The response exceeds HTTP/2's default window of 65,535 bytes. */
  @Test
  void startedCallGetsItsWindowUpdatesAfterTheBacklogIsDropped() throws Exception {
    int responseBytes = 100_000;
    int startedId = client.startCall(SunlogGrpc.getGetSeatMethod());
    client.sendLastMessage(startedId, createRead("started"));
    ManualNode.Submission started = fixture.node.submissions.take();
    sendLongCancelledBacklog();
    client.exchangeSettingsUntilGoAway();
    assertThat(client.getGoAwayStreamId()).isEqualTo(startedId);

    started.callback().accept(new Outcome.NotEnabled("x".repeat(responseBytes)));
    client.enlargeWindow(0, responseBytes);
    client.enlargeWindow(startedId, responseBytes);

    assertThat(client.readResponseBytes()).isGreaterThan(responseBytes);
  }

  @Test
  void connectionWithAStreamingCallKeepsItsInput() throws Exception {
    client.startCall(SunlogGrpc.getExecuteMethod());

    sendLongCancelledBacklog();
    client.sendLastMessage(client.startCall(SunlogGrpc.getGetSeatMethod()), createRead("later"));
    client.exchangeSettings();

    assertThat(takeQuery()).contains("later");
  }

  /** These calls have no message, so none starts wherever the server's reads end. */
  private void sendLongCancelledBacklog() throws Exception {
    client.startBuffering();
    for (int count = 0; count < 3 * client.getMaxStreamCount(); count++) {
      client.cancelCall(client.startCall(SunlogGrpc.getGetSeatMethod()));
    }
  }

  /** A client's probe waits behind its upload, so both become complete in the same read. */
  @Test
  void callWhoseUploadOutlastsTheRequestTimeoutIsSubmitted() throws Exception {
    int uploadId = client.startCall(SunlogGrpc.getGetSeatMethod());
    client.exchangeSettings();
    Thread.sleep(Duration.ofNanos(Timeouts.REQUEST_TIMEOUT_NANOS));

    client.startBuffering();
    client.sendLastMessage(uploadId, createRead("upload"));
    client.sendLastMessage(client.startCall(SunlogGrpc.getGetSeatMethod()), createRead("probe"));
    client.exchangeSettings();

    assertThat(takeQuery() + takeQuery()).contains("upload", "probe");
  }

  /** Buffers the reads of the backlog, and returns their stream ids. */
  private List<Integer> sendBacklog() throws Exception {
    List<Integer> streamIds = new ArrayList<>();
    client.startBuffering();
    for (int count = 0; count < BACKLOG_CALL_COUNT; count++) {
      streamIds.add(client.startCall(SunlogGrpc.getGetSeatMethod()));
      client.sendLastMessage(streamIds.getLast(), createRead("backlog"));
    }
    return streamIds;
  }

  private String takeQuery() throws InterruptedException {
    return new String(((Request.Read) fixture.node.submissions.take().request()).query(), UTF_8);
  }

  private static byte[] createRead(String eventId) {
    return GetSeatRequest.newBuilder().setEventId(eventId).build().toByteArray();
  }
}
