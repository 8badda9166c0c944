package io.sunlog.client;

import com.google.protobuf.Empty;
import io.sunlog.api.v1.AnnounceSaleRequest;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.ExplainControllerRequest;
import io.sunlog.api.v1.Explanation;
import io.sunlog.api.v1.GetPolicyRequest;
import io.sunlog.api.v1.GetStatusRequest;
import io.sunlog.api.v1.MoveLeaderRequest;
import io.sunlog.api.v1.PolicyResult;
import io.sunlog.api.v1.RecoverRequest;
import io.sunlog.api.v1.RecoveryReport;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.client.transport.Responses;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The status and operations calls. */
public final class Admin {
  private static final Request GET_STATUS =
      Request.newBuilder().setGetStatus(GetStatusRequest.getDefaultInstance()).build();

  private final SunlogClient client;

  Admin(SunlogClient client) {
    this.client = client;
  }

  /** Returns the status of the nearest replica. */
  public CompletableFuture<Result<ReplicaStatus>> getStatus() {
    return execute(GET_STATUS.toBuilder(), Response::getStatus);
  }

  /** Returns the status of the replica at {@code endpoint}, in one attempt. */
  public CompletableFuture<Result<ReplicaStatus>> getStatus(Endpoint endpoint) {
    return client.executeAt(endpoint, GET_STATUS, Response::getStatus);
  }

  /** Like {@link #getStatus(Endpoint)}, for frequent calls. Its details may be 1 s old. */
  public CompletableFuture<Result<ReplicaStatus>> getCachedStatus(Endpoint endpoint) {
    return client.executeAt(endpoint, Gateway.GET_STATUS, Response::getStatus);
  }

  /** Returns the cluster-wide settings and their revision. It is linearizable. */
  public CompletableFuture<Result<PolicyResult>> getPolicy() {
    var request = GetPolicyRequest.getDefaultInstance();
    return execute(Request.newBuilder().setGetPolicy(request), Response::getPolicyResult);
  }

  /**
   * Makes the leader hand off to {@code replicaId}, without pinning it. The status shows when it
   * has.
   */
  public CompletableFuture<Result<Empty>> moveLeader(String replicaId) {
    var request = MoveLeaderRequest.newBuilder().setReplicaId(replicaId);
    return executeChange(Request.newBuilder().setMoveLeader(request));
  }

  /** Changes the cluster-wide settings that are present in {@code request}. */
  public CompletableFuture<Result<Empty>> setPolicy(SetPolicyRequest request) {
    return executeChange(Request.newBuilder().setSetPolicy(request));
  }

  /** Asks for the leader to be in {@code region} when a sale opens there, after {@code delay}. */
  public CompletableFuture<Result<Empty>> announceSale(String region, Duration delay) {
    var request = AnnounceSaleRequest.newBuilder().setRegion(region).setDelayMs(delay.toMillis());
    return executeChange(Request.newBuilder().setAnnounceSale(request));
  }

  /** Asks for the leader to be in {@code region} when a sale opens there, at {@code opening}. */
  public CompletableFuture<Result<Empty>> announceSale(String region, Instant opening) {
    var request =
        AnnounceSaleRequest.newBuilder().setRegion(region).setOpensAtMs(opening.toEpochMilli());
    return executeChange(Request.newBuilder().setAnnounceSale(request));
  }

  /** Drops the announcements for {@code region}. */
  public CompletableFuture<Result<Empty>> cancelAnnouncements(String region) {
    var request = AnnounceSaleRequest.newBuilder().setRegion(region).setCancel(true);
    return executeChange(Request.newBuilder().setAnnounceSale(request));
  }

  /** Returns the controller's measurements and the reasons for its choices. */
  public CompletableFuture<Result<Explanation>> explainController() {
    var request = ExplainControllerRequest.getDefaultInstance();
    return execute(Request.newBuilder().setExplainController(request), Response::getExplanation);
  }

  /** Reports what a recovery from lost disks may lose, and starts it if {@code confirm}. */
  public CompletableFuture<Result<RecoveryReport>> recoverCluster(boolean confirm) {
    var request = RecoverRequest.newBuilder().setConfirm(confirm);
    return execute(Request.newBuilder().setRecover(request), Response::getRecovery);
  }

  /**
   * Copies a backup file with the retained change feed to {@code output}, in one attempt, and
   * returns its log index. The source is the nearest ready follower that sends no other backup, or
   * else the leader. It blocks, and needs a gRPC transport.
   *
   * @throws SunlogException if the backup is refused or incomplete
   */
  public long writeBackup(OutputStream output) throws IOException, InterruptedException {
    return writeBackup(BackupRequest.getDefaultInstance(), output);
  }

  /** Like {@link #writeBackup(OutputStream)}, with the feed range and rate of {@code request}. */
  public long writeBackup(BackupRequest request, OutputStream output)
      throws IOException, InterruptedException {
    boolean ready = client.waitUntilReady(client.getTimeout());
    Set<Endpoint> triedEndpoints = new HashSet<>();
    Endpoint source = ready ? selectBackupSource(triedEndpoints) : null;
    if (source == null) {
      throw createTimeout("no replica became ready");
    }
    while (true) {
      triedEndpoints.add(source);
      try (BackupStream stream = openBackupStream(source, request, client.getTimeout())) {
        try {
          output.write(stream.readNBytes(1));
        } catch (SunlogException e) {
          boolean refused =
              RetryPolicy.isOverloaded(e.getResponse())
                  || Responses.isCredentialRefusal(e.getResponse());
          source = refused ? selectBackupSource(triedEndpoints) : null;
          if (source == null) {
            throw e;
          }
          continue;
        }
        stream.transferTo(output);
        return stream.getIndex();
      } catch (InterruptedIOException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException(e.getMessage());
        }
        throw e;
      }
    }
  }

  /** Returns the nearest ready follower outside {@code triedEndpoints}, or else the leader. */
  private @Nullable Endpoint selectBackupSource(Set<Endpoint> triedEndpoints) {
    return client.getReachableReplicas().stream()
        .filter(view -> view.status().getReady() && !triedEndpoints.contains(view.endpoint()))
        .sorted(Comparator.comparing(view -> view.status().getRole().equals("leader")))
        .map(ReplicaView::endpoint)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the bytes that the replica at {@code endpoint} sends for {@code request}. A read throws
   * {@link SunlogException} after a refusal, or after {@code silenceTimeout} without a chunk.
   */
  public BackupStream openBackupStream(
      Endpoint endpoint, BackupRequest request, Duration silenceTimeout) {
    return new BackupStream(endpoint, client.openBackupStream(endpoint, request), silenceTimeout);
  }

  private SunlogException createTimeout(String problem) {
    return new SunlogException(
        Responses.createUnknown(
            "timeout", problem + " within " + client.getTimeout().toMillis() + " ms"));
  }

  /** A session of its own keeps {@code change} from waiting behind the inventory's writes. */
  private CompletableFuture<Result<Empty>> executeChange(Request.Builder change) {
    return client.createSession().executeRequest(change.build(), AsyncInventory::readNoValue);
  }

  private <T> CompletableFuture<Result<T>> execute(
      Request.Builder request, Function<Response, T> valueReader) {
    return client.getDefaultSession().executeRequest(request.build(), valueReader);
  }
}
