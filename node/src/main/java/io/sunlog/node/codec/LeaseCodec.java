package io.sunlog.node.codec;

import io.sunlog.core.log.CommandBatch;
import io.sunlog.core.log.Grant;
import io.sunlog.core.log.IntentId;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.Proposal;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes the parts of messages that concern regional leases, and the proposals that use them. */
final class LeaseCodec {
  /** The low bit of a proposal's first number, whose other bits are the hop count. */
  private static final int INTENT_FLAG = 1;

  /** A hop count, a length, and a batch with one scope. */
  private static final int MIN_PROPOSAL_BYTES = 14;

  private LeaseCodec() {}

  static void writeGrantIndexes(long[] indexes, WireWriter writer) {
    writer.writeVarLong(indexes.length);
    Arrays.stream(indexes).forEach(writer::writeVarLong);
  }

  static long[] readGrantIndexes(WireReader reader) {
    long[] indexes = new long[reader.readInt("grants.length", 0, Grant.MAX_OPEN_COUNT)];
    Arrays.setAll(indexes, _ -> reader.readNonNegativeLong("grants"));
    return indexes;
  }

  static void writeGrantPosition(LogPosition grant, WireWriter writer) {
    writer.writeVarLong(grant.term());
    writer.writeVarLong(grant.index());
  }

  static LogPosition readGrantPosition(WireReader reader) {
    return new LogPosition(
        reader.readNonNegativeLong("grant.term"), reader.readNonNegativeLong("grant.index"));
  }

  static void writeDemand(ScopeDemand demand, WireWriter writer) {
    writer.writeVarLong(demand.scopes().length);
    for (int slot = 0; slot < demand.scopes().length; slot++) {
      writer.writeFixedLong(demand.scopes()[slot]);
      writer.writeVarLong(demand.readCounts()[slot]);
      writer.writeVarLong(demand.writeCounts()[slot]);
    }
  }

  static ScopeDemand readDemand(WireReader reader) {
    int count = reader.readInt("scopes.length", 0, ScopeDemand.MAX_SCOPE_COUNT);
    ScopeDemand demand = new ScopeDemand(new long[count], new int[count], new int[count]);
    for (int slot = 0; slot < count; slot++) {
      demand.scopes()[slot] = reader.readFixedLong("scopes");
      demand.readCounts()[slot] = reader.readInt("readCounts", 0, Integer.MAX_VALUE);
      demand.writeCounts()[slot] = reader.readInt("writeCounts", 0, Integer.MAX_VALUE);
    }
    return demand;
  }

  static void writeProposals(List<Proposal> proposals, WireWriter writer) {
    writer.writeVarLong(proposals.size());
    for (Proposal proposal : proposals) {
      IntentId intent = proposal.intent();
      CommandBatch batch = proposal.batch();
      writer.writeVarLong((long) proposal.hopCount() << 1 | (intent == null ? 0 : INTENT_FLAG));
      writer.writeBytes(batch.getArray(), batch.getStartOffset());
      if (intent != null) {
        writeGrantPosition(intent.grant(), writer);
        writer.writeVarLong(intent.number());
      }
    }
  }

  static List<Proposal> readProposals(WireReader reader, int replicaCount) {
    int count = reader.readCount("proposals.size", MIN_PROPOSAL_BYTES);
    List<Proposal> proposals = new ArrayList<>(count);
    while (proposals.size() < count) {
      int hopsAndFlag = reader.readInt("hopCount", 0, Integer.MAX_VALUE);
      proposals.add(
          new Proposal(
              readBatch(reader, replicaCount),
              (hopsAndFlag & INTENT_FLAG) == 0
                  ? null
                  : new IntentId(
                      readGrantPosition(reader), reader.readNonNegativeLong("intent.number")),
              hopsAndFlag >> 1));
    }
    return proposals;
  }

  /** Reads a batch that a gateway or a leader has built. */
  static CommandBatch readBatch(WireReader reader, int replicaCount) {
    byte[] encoded = reader.readBytes("batch", CommandBatch.MAX_ENCODED_BYTES);
    CommandBatch batch;
    try {
      batch = CommandBatch.wrap(encoded, 0);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("invalid batch: " + e.getMessage(), e);
    }
    WireReader.checkRange("batch.gateway", batch.getOrigin().gateway(), -1, replicaCount - 1L);
    WireReader.checkRange(
        "batch.scopeCount", batch.getScopeCount(), 1, CommandBatch.MAX_SCOPE_COUNT);
    return batch;
  }
}
