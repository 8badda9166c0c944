package io.sunlog.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.node.codec.MalformedMessageException;
import io.sunlog.node.codec.MessageCodec;
import java.util.List;
import java.util.stream.Stream;

/** Decodes a message. What decodes must have a stable encoding, and entries that decode. */
public final class MessageFuzzTarget implements FuzzTarget {
  private final MessageCodec codec = new MessageCodec(SampleData.REPLICA_COUNT);

  @Override
  public List<byte[]> createSeeds() {
    Stream<Message> appends =
        SampleData.createEntries().stream()
            .map(
                entry ->
                    new Message.Append(1, 1, true, true, getPrevious(entry), List.of(entry), 0, 0));
    return Stream.concat(appends, SampleData.createLeaseMessages().stream())
        .map(this::encodeMessage)
        .toList();
  }

  @Override
  public boolean testInput(byte[] input) {
    Message message;
    try {
      message = codec.decodeMessage(Unpooled.wrappedBuffer(input));
    } catch (MalformedMessageException _) {
      return false;
    }
    byte[] encoded = encodeMessage(message);
    assertThat(encodeMessage(codec.decodeMessage(Unpooled.wrappedBuffer(encoded))))
        .isEqualTo(encoded);
    if (message instanceof Message.Append append) {
      append.entries().forEach(entry -> entry.expandCommands().forEach(LogEntry::decodePayload));
    }
    return true;
  }

  private static LogPosition getPrevious(LogEntry entry) {
    return new LogPosition(entry.getTerm(), entry.getFirstIndex() - 1);
  }

  private byte[] encodeMessage(Message message) {
    ByteBuf output = Unpooled.buffer();
    codec.encodeMessage(message, output);
    return ByteBufUtil.getBytes(output);
  }
}
