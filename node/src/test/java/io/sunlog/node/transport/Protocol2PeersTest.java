package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.log.Payload.ClusterVersion;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.VersionReport;
import io.sunlog.node.codec.MessageGenerator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class Protocol2PeersTest {
  private final Protocol2Peers peers = new Protocol2Peers();
  private final List<Message> substitutes = new ArrayList<>();
  private final Message.Heartbeat heartbeat =
      generateMessage(Message.Heartbeat.class).withFormation(55, 1);

  @Test
  void peerOfProtocol2GetsTheClusterVersionInsteadOfAFormationId() {
    ClusterVersion version = new ClusterVersion(3, 1);
    VersionReport versions = new VersionReport("", 2, 3, 2, version, version);
    peers.recordHandshake(1, 77, 2);
    filterRecipients(
        new Message.HeartbeatReply(
            1,
            0,
            0,
            0,
            versions,
            generateMessage(Message.HeartbeatReply.class).disk(),
            0,
            0,
            0,
            new long[0],
            0));

    assertThat(filterRecipients(heartbeat)).isEqualTo(0b100);

    assertThat(substitutes).hasSize(2).startsWith(heartbeat.withFormation(0, 0));
    Message.HeartbeatReply reply = (Message.HeartbeatReply) substitutes.getLast();
    assertThat(reply.requesterBootId()).isEqualTo(77);
    assertThat(reply.versions()).isEqualTo(versions);
  }

  @Test
  void heartbeatIsUnchangedWithoutAFormationIdOrAfterTheUpgrade() {
    peers.recordHandshake(1, 77, 2);
    assertThat(filterRecipients(heartbeat.withFormation(0, 1))).isEqualTo(0b110);
    peers.recordHandshake(1, 78, 3);
    assertThat(filterRecipients(heartbeat)).isEqualTo(0b110);
    assertThat(substitutes).isEmpty();
  }

  private int filterRecipients(Message message) {
    return peers.filterRecipients(0b110, message, (_, substitute) -> substitutes.add(substitute));
  }

  private static <T extends Message> T generateMessage(Class<T> type) {
    return type.cast(
        new MessageGenerator(1, 3)
            .generateMessages().stream().filter(type::isInstance).findFirst().orElseThrow());
  }
}
