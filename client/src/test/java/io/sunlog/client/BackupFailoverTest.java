package io.sunlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.BackupChunk;
import io.sunlog.client.transport.Responses;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HANG-703. The replicas still answer the probes. */
class BackupFailoverTest extends ClientFixture {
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
}
