package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.GetStatusRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.client.transport.Responses;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** HANG-703. The writer retries after any failure but an {@link ArchiveException}. */
@Timeout(120)
final class RefusedCredentialsTest {
  /** Answers the probes, and refuses each stream as invalid with {@code reason}. */
  private static final class RefusingReplica extends SunlogGrpc.SunlogImplBase {
    private final String reason;

    RefusingReplica(String reason) {
      this.reason = reason;
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<Response> responses) {
      var status = ReplicaStatus.newBuilder().setId("a-1").setReady(true);
      status.getVersionsBuilder().setBackupFormat(4);
      responses.onNext(
          Response.newBuilder().setOutcome(Outcome.OUTCOME_OK).setStatus(status).build());
      responses.onCompleted();
    }

    @Override
    public void streamBackup(BackupRequest request, StreamObserver<Response> responses) {
      responses.onNext(Responses.createInvalid(reason, "refused"));
      responses.onCompleted();
    }
  }

  @ParameterizedTest
  @CsvSource({"unauthenticated, false", "untrusted_certificate, false", "invalid_argument, true"})
  void refusalOfCredentialsDoesNotStopTheWriter(String reason, boolean stopsWriter)
      throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new RefusingReplica(reason))
            .build()
            .start();
    var options = new ClientOptions(List.of("127.0.0.1:" + server.getPort()));
    try (SunlogClient client = SunlogClient.connect(options.setTransport(Transport.GRPC))) {
      Conditions.waitUntil(() -> !client.getReachableReplicas().isEmpty());

      try (InputStream base = new ClusterSource(client, 0).openBase(Set.of())) {
        assertThatIOException()
            .isThrownBy(base::read)
            .withMessageContaining(reason)
            .isExactlyInstanceOf(stopsWriter ? ArchiveException.class : IOException.class);
      }
    } finally {
      server.shutdownNow();
    }
  }
}
