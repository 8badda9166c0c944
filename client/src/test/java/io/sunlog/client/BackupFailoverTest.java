package io.sunlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.BackupChunk;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HANG-703 and OTHER-892. The replicas still answer the probes. */
class BackupFailoverTest extends ClientFixture {
  private static final List<Response> BUSY =
      List.of(Responses.createUnknown("overloaded", "the replica is already sending a backup"));

  @ParameterizedTest
  @ValueSource(strings = {"unauthenticated", "untrusted_certificate"})
  void backupFailsOnlyOnceEveryFollowerHasRefusedTheCredentials(String reason) throws Exception {
    FakeReplica near = startReplica("near", 0);
    FakeReplica far = startReplica("far", FAR_MILLIS);
    near.backupResponses = List.of(Responses.createInvalid(reason, "refused"));
    var chunk = BackupChunk.newBuilder().setData(ByteString.copyFromUtf8("state")).setLast(true);
    far.backupResponses = List.of(FakeReplica.OK.toBuilder().setBackupChunk(chunk).build());
    SunlogClient client = connectClient();
    waitUntil(() -> client.getReachableReplicas().size() == 2);
    waitUntilNearest(client, "near");
    var output = new ByteArrayOutputStream();

    assertThat(client.getAdmin().writeBackup(output)).isEqualTo(FakeReplica.OK.getIndex());
    assertThat(output.toString(UTF_8)).isEqualTo("state");

    far.backupResponses = near.backupResponses;
    assertThatThrownBy(() -> client.getAdmin().writeBackup(OutputStream.nullOutputStream()))
        .hasMessageContaining(reason);
  }

  /** OTHER-892. */
  @Test
  void leaderSendsTheBackupOnlyIfAllFollowersAreBusy() throws Exception {
    FakeReplica leader = startReplica("leader", 0);
    FakeReplica follower = startReplica("follower", FAR_MILLIS);
    leader.role = "leader";
    leader.backupResponses = createBackup("leader's state");
    follower.backupResponses = createBackup("follower's state");
    SunlogClient client = connectClient();
    waitUntil(() -> countReadyReplicas(client) == 2);
    assertThat(readBackup(client)).isEqualTo("follower's state");

    follower.backupResponses = BUSY;
    assertThat(readBackup(client)).isEqualTo("leader's state");

    leader.backupResponses = BUSY;
    assertThatThrownBy(() -> readBackup(client)).hasMessageContaining("overloaded");
  }

  /** OTHER-892. */
  @Test
  void followerThatBecomesReadyDuringARefusalSendsTheBackup() throws Exception {
    FakeReplica busy = startReplica("busy", 0);
    FakeReplica late = startReplica("late", 0);
    late.ready = false;
    busy.backupResponses = BUSY;
    late.backupResponses = createBackup("state");
    SunlogClient client = connectClient();
    busy.backupAction =
        () -> {
          late.ready = true;
          assertThatCode(() -> waitUntil(() -> countReadyReplicas(client) == 2))
              .doesNotThrowAnyException();
        };

    assertThat(readBackup(client)).isEqualTo("state");
  }

  private static long countReadyReplicas(SunlogClient client) {
    return client.getReachableReplicas().stream().filter(view -> view.status().getReady()).count();
  }

  private static List<Response> createBackup(String content) {
    var chunk = BackupChunk.newBuilder().setData(ByteString.copyFromUtf8(content)).setLast(true);
    return List.of(FakeReplica.OK.toBuilder().setBackupChunk(chunk).build());
  }

  private static String readBackup(SunlogClient client) throws Exception {
    var output = new ByteArrayOutputStream();
    client.getAdmin().writeBackup(output);
    return output.toString(UTF_8);
  }
}
