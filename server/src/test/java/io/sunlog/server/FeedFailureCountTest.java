package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.node.Backup;
import io.sunlog.node.FeedUnavailableException;
import io.sunlog.statemachine.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The counts of the unknown outcomes of feed reads and backups, on an unreadable feed. */
@Timeout(60)
class FeedFailureCountTest implements StreamObserver<Response> {
  private static final ReadLogRequest READ = ReadLogRequest.newBuilder().setFrom(1).build();

  private final BlockingQueue<String> reasons = new LinkedBlockingQueue<>();
  private AdapterFixture fixture;
  private SunlogGrpc.SunlogStub stub;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    fixture = new AdapterFixture(TestConfigurations.createCluster(directory, 1).getFirst(), 8);
    stub = SunlogGrpc.newStub(fixture.connectGrpc(null));
    fixture.node.feedPages =
        _ -> {
          throw new IllegalStateException("the feed is unreadable");
        };
  }

  @AfterEach
  void stopServer() throws Exception {
    fixture.closeResources();
  }

  @Test
  void countsAFailedReadAndAFailedStream() throws Exception {
    stub.readLog(READ, this);
    stub.streamLog(READ, this);
    fixture.answerRequests(2, AdapterFixture.createSeatRange(1));

    assertThat(reasons.take()).isEqualTo("overloaded");
    assertThat(reasons.take()).isEqualTo("overloaded");
    assertThat(getCount(Outcome.Reason.OVERLOADED)).isEqualTo(2);
  }

  @Test
  void leavesAFailedBarrierToTheGatewaysCount() throws Exception {
    stub.streamLog(READ, this);
    fixture.answerRequests(1, new Outcome.Unknown(Outcome.Reason.TIMEOUT));

    assertThat(reasons.take()).isEqualTo("timeout");
    assertThat(getCount(Outcome.Reason.TIMEOUT)).isZero();
  }

  @Test
  void countsARefusedAndAFailedBackup() throws Exception {
    stub.streamBackup(BackupRequest.getDefaultInstance(), this);
    stub.streamBackup(BackupRequest.getDefaultInstance(), this);
    assertThat(reasons.take()).isEqualTo("overloaded");
    assertThat(getCount(Outcome.Reason.OVERLOADED)).isOne();

    failBackup(new FeedUnavailableException(1));

    assertThat(reasons.take()).isEqualTo("timeout");
    assertThat(getCount(Outcome.Reason.TIMEOUT)).isOne();
  }

  @Test
  void backupThatMeetsDamageIsNoTimeout() throws Exception {
    stub.streamBackup(BackupRequest.getDefaultInstance(), this);

    failBackup(new IOException("snapshot-data-1 is corrupt"));

    assertThat(reasons.take()).isEqualTo("read_failed");
    assertThat(getCount(Outcome.Reason.TIMEOUT)).isZero();
  }

  private void failBackup(IOException failure) {
    Snapshot unreadable =
        _ -> {
          throw failure;
        };
    fixture.node.backup.complete(
        new Backup("test", Instant.EPOCH, new StateImage(1, 0, 1, unreadable), null));
  }

  @Override
  public void onNext(Response response) {
    if (!response.getReason().isEmpty()) {
      reasons.add(response.getReason());
    }
  }

  @Override
  public void onError(Throwable failure) {
    reasons.add(failure.toString());
  }

  @Override
  public void onCompleted() {}

  private long getCount(Outcome.Reason reason) {
    return fixture.node.counters.getUnknownOutcomeCount(reason);
  }
}
