package io.sunlog.node.codec;

import io.sunlog.core.message.Message;
import io.sunlog.core.support.ReplicaSets;

/** The wire format of {@link Message.LinkProbeMessage}. */
final class LinkProbeCodec {
  private LinkProbeCodec() {}

  static void writeMessage(Message.LinkProbeMessage message, WireWriter writer) {
    switch (message) {
      case Message.LinkProbeRequest request -> {
        writer.writeByte(MessageTags.LINK_PROBE_REQUEST);
        writer.writeFixedLong(request.probeId());
        writer.writeVarLong(request.recipients());
        writer.writeVarLong(request.sizeBytes());
      }
      case Message.LinkProbePadding padding -> {
        writer.writeByte(MessageTags.LINK_PROBE_PADDING);
        writer.writeFixedLong(padding.probeId());
        writer.writeVarLong(padding.leader());
        writer.writeBytes(padding.data());
      }
      case Message.LinkProbeReceipt receipt -> {
        writer.writeByte(MessageTags.LINK_PROBE_RECEIPT);
        writer.writeFixedLong(receipt.probeId());
        writer.writeVarLong(receipt.leader());
        writer.writeVarLong(receipt.recipient());
      }
      case Message.LinkProbeFailure _ -> writer.writeByte(MessageTags.LINK_PROBE_FAILURE);
    }
  }

  static Message readRequest(WireReader reader, int replicaCount) {
    return new Message.LinkProbeRequest(
        reader.readFixedLong("probeId"),
        reader.readInt("recipients", 0, ReplicaSets.ofAll(replicaCount)),
        reader.readInt("sizeBytes", 0, Message.LinkProbePadding.MAX_BYTES));
  }

  static Message readReceipt(WireReader reader, int replicaCount) {
    return new Message.LinkProbeReceipt(
        reader.readFixedLong("probeId"),
        reader.readInt("leader", 0, replicaCount - 1),
        reader.readInt("recipient", 0, replicaCount - 1));
  }

  static Message readPadding(WireReader reader, int replicaCount) {
    return new Message.LinkProbePadding(
        reader.readFixedLong("probeId"),
        reader.readInt("leader", 0, replicaCount - 1),
        reader.readBytes("data", Message.LinkProbePadding.MAX_BYTES));
  }
}
