package io.sunlog.node.codec;

import io.sunlog.core.message.Message;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayList;
import java.util.List;

/** Encodes the queries of a {@link Message.RegionalRead}, and their answers. */
final class RegionalReadCodec {
  private static final int MIN_ANSWER_BYTES = 4;

  private RegionalReadCodec() {}

  static void writeQueries(List<byte[]> queries, WireWriter writer) {
    writer.writeVarLong(queries.size());
    queries.forEach(writer::writeBytes);
  }

  static List<byte[]> readQueries(WireReader reader) {
    int count = reader.readCount("queries", 1);
    WireReader.checkRange("queries.size", count, 1, Integer.MAX_VALUE);
    List<byte[]> queries = new ArrayList<>(count);
    for (int offset = 0; offset < count; offset++) {
      queries.add(reader.readBytes("query"));
    }
    return queries;
  }

  static void writeReply(Message.RegionalReply reply, WireWriter writer) {
    writer.writeFixedLong(reply.gatewayBootId());
    writer.writeVarLong(reply.requestId());
    writer.writeVarLong(reply.offsets().length);
    for (int slot = 0; slot < reply.offsets().length; slot++) {
      Outcome.Answered answer = reply.answers().get(slot);
      writer.writeVarLong(reply.offsets()[slot]);
      writer.writeVarLong(answer.index());
      writer.writeVarLong(answer.logTimeMillis());
      writer.writeBytes(answer.result());
    }
  }

  static Message.RegionalReply readReply(WireReader reader) {
    long gatewayBootId = reader.readFixedLong("gatewayBootId");
    long requestId = reader.readVarLong("requestId");
    int[] offsets = new int[reader.readCount("answers", MIN_ANSWER_BYTES)];
    List<Outcome.Answered> answers = new ArrayList<>(offsets.length);
    for (int slot = 0; slot < offsets.length; slot++) {
      offsets[slot] = reader.readInt("offset", 0, Integer.MAX_VALUE);
      answers.add(
          new Outcome.Answered(
              reader.readNonNegativeLong("index"),
              ReadStrategy.REGIONAL,
              reader.readNonNegativeLong("logTimeMillis"),
              reader.readBytes("result")));
    }
    return new Message.RegionalReply(gatewayBootId, requestId, offsets, answers);
  }
}
