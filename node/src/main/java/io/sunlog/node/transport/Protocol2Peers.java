package io.sunlog.node.transport;

import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.DiskMark;
import io.sunlog.core.message.DiskReport;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.VersionReport;
import io.sunlog.core.support.ReplicaSets;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The peers of protocol 2, which cannot decode a heartbeat with a formation id. They get the
 * cluster version instead, so that one on an empty directory stops with the reason.
 */
final class Protocol2Peers {
  private final Map<Integer, Long> bootIdsByPeer = new TreeMap<>();
  private VersionReport ownVersions = VersionReport.NONE;

  void recordHandshake(int peer, long bootId, int maxProtocol) {
    if (maxProtocol < 3) {
      bootIdsByPeer.put(peer, bootId);
    } else {
      bootIdsByPeer.remove(peer);
    }
  }

  /**
   * Returns those of {@code recipients} that can decode {@code message}. {@code sender} gets the
   * recipient set and the messages for each of the others.
   */
  int filterRecipients(int recipients, Message message, BiConsumer<Integer, Message> sender) {
    int remaining = recipients;
    if (message instanceof Message.HeartbeatReply reply) {
      ownVersions = reply.versions();
    } else if (message instanceof Message.Heartbeat heartbeat && heartbeat.formationId() != 0) {
      for (Map.Entry<Integer, Long> peer : bootIdsByPeer.entrySet()) {
        int recipient = recipients & ReplicaSets.of(peer.getKey());
        remaining &= ~recipient;
        if (recipient != ReplicaSets.EMPTY && ownVersions.enabled().protocol() >= 3) {
          // The peer accepts the reply only after a heartbeat, and must store no generation.
          sender.accept(recipient, heartbeat.withFormation(0, 0));
          sender.accept(recipient, createVersionReply(peer.getValue()));
        }
      }
    }
    return remaining;
  }

  private Message createVersionReply(long peerBootId) {
    LogPosition origin = LogPosition.ORIGIN;
    DiskReport disk = new DiskReport(DiskMark.NONE, false, 0, false, origin, false, origin, origin);
    return new Message.HeartbeatReply(
        peerBootId, 0, 0, 0, ownVersions, disk, 0, 0, 0, new long[0], 0);
  }
}
