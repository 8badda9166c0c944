package io.sunlog.node.codec;

import io.sunlog.core.log.CommandBatch;
import io.sunlog.core.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Encodes the batches that a gateway proxies, and their results. */
final class ProxyBatchCodec {
  private static final int COMMANDS = 1;
  private static final int QUERIES = 2;
  private static final int RESULTS = 3;
  private static final int RESULT_CHUNK = 120;
  private static final int CHUNK_ACKNOWLEDGEMENT = 121;

  private ProxyBatchCodec() {}

  static void writeMessage(Message.ProxyBatchMessage message, WireWriter writer) {
    writer.writeByte(MessageTags.PROXY_BATCH);
    writer.writeVarLong(message.batchId());
    switch (message) {
      case Message.ProxyCommands proxied -> {
        writer.writeByte(COMMANDS);
        writer.writeBytes(proxied.commands().getArray(), proxied.commands().getStartOffset());
        writer.writeVarLong(proxied.maxIssueIndex());
        writer.writeVarLong(proxied.ageNanos());
      }
      case Message.ProxyQueries proxied -> {
        writer.writeByte(QUERIES);
        writer.writeVarLong(proxied.queries().size());
        proxied.queries().forEach(query -> writeQuery(query, writer));
      }
      case Message.ProxyResults reply -> {
        writer.writeByte(RESULTS);
        writer.writeFixedLong(reply.requesterBootId());
        writer.writeVarLong(reply.results().size());
        reply.results().forEach(result -> writeResult(result, writer));
      }
      case Message.ProxyResultChunk chunk -> {
        writer.writeByte(RESULT_CHUNK);
        writer.writeFixedLong(chunk.requesterBootId());
        writer.writeVarLong(chunk.transferId());
        writer.writeVarLong(chunk.totalBytes());
        writer.writeVarLong(chunk.offset());
        writeResult(chunk.result(), writer);
      }
      case Message.ProxyChunkAcknowledgement acknowledgement -> {
        writer.writeByte(CHUNK_ACKNOWLEDGEMENT);
        writer.writeVarLong(acknowledgement.transferId());
      }
    }
  }

  static Message readMessage(WireReader reader, int replicaCount) {
    long batchId = reader.readVarLong("batchId");
    int tag = reader.readByte("proxy batch tag");
    return switch (tag) {
      case COMMANDS ->
          new Message.ProxyCommands(
              batchId,
              readCommands(reader, replicaCount),
              reader.readVarLong("maxIssueIndex"),
              reader.readVarLong("ageNanos"));
      case QUERIES ->
          new Message.ProxyQueries(
              batchId, readList("queries.size", reader, ProxyBatchCodec::readQuery));
      case RESULTS ->
          new Message.ProxyResults(
              reader.readFixedLong("requesterBootId"),
              batchId,
              readList("results.size", reader, ProxyBatchCodec::readResult));
      case RESULT_CHUNK ->
          new Message.ProxyResultChunk(
              reader.readFixedLong("requesterBootId"),
              batchId,
              reader.readVarLong("transferId"),
              reader.readInt("totalBytes", 0, Integer.MAX_VALUE),
              reader.readInt("offset", 0, Integer.MAX_VALUE),
              readResult(reader));
      case CHUNK_ACKNOWLEDGEMENT ->
          new Message.ProxyChunkAcknowledgement(batchId, reader.readVarLong("transferId"));
      default -> throw new MalformedMessageException("unknown proxy batch tag " + tag);
    };
  }

  private static CommandBatch readCommands(WireReader reader, int replicaCount) {
    CommandBatch commands = LeaseCodec.readBatch(reader, replicaCount);
    if (commands.isScheduled() || commands.isPartial()) {
      throw new MalformedMessageException(
          "commands must be a gateway's whole batch, not " + commands);
    }
    return commands;
  }

  private static void writeQuery(Message.ProxyQueries.Query query, WireWriter writer) {
    byte[] encoded = query.encoded();
    writer.writeBoolean(encoded != null);
    if (encoded != null) {
      writer.writeBytes(encoded);
    }
    writer.writeFixedLong(query.scope());
  }

  private static Message.ProxyQueries.Query readQuery(WireReader reader) {
    return new Message.ProxyQueries.Query(
        reader.readBoolean("hasQuery") ? reader.readBytes("query") : null,
        reader.readFixedLong("scope"));
  }

  private static void writeResult(Message.ProxyResults.Result result, WireWriter writer) {
    writer.writeVarLong(result.position());
    OutcomeCodec.writeOutcome(result.outcome(), writer);
  }

  private static Message.ProxyResults.Result readResult(WireReader reader) {
    return new Message.ProxyResults.Result(
        reader.readInt("position", 0, CommandBatch.MAX_COMMAND_COUNT - 1),
        OutcomeCodec.readOutcome(reader));
  }

  private static <T> List<T> readList(
      String field, WireReader reader, Function<WireReader, T> elementReader) {
    int count = reader.readInt(field, 1, CommandBatch.MAX_COMMAND_COUNT);
    List<T> elements = new ArrayList<>(count);
    while (elements.size() < count) {
      elements.add(elementReader.apply(reader));
    }
    return elements;
  }
}
