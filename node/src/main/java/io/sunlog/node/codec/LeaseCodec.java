package io.sunlog.node.codec;

import io.sunlog.core.log.Grant;
import io.sunlog.core.log.IntentId;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.message.Proposal;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes the parts of messages that concern regional leases, and the proposals that use them. */
final class LeaseCodec {
  private static final int SCHEDULED_FLAG = 1;
  private static final int INTENT_FLAG = 2;

  /** A flag byte, a hop count and a length. */
  private static final int MIN_PROPOSAL_BYTES = 3;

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
      writer.writeByte(
          (proposal.command() instanceof Payload.ScheduledCommand ? SCHEDULED_FLAG : 0)
              | (intent == null ? 0 : INTENT_FLAG));
      switch (proposal.command()) {
        case Payload.ClientCommand client -> RequestCodec.writeCommand(client, writer);
        case Payload.ScheduledCommand scheduled -> writer.writeBytes(scheduled.command());
      }
      if (intent != null) {
        writeGrantPosition(intent.grant(), writer);
        writer.writeVarLong(intent.number());
      }
      writer.writeVarLong(proposal.hopCount());
    }
  }

  static List<Proposal> readProposals(WireReader reader) {
    int count = reader.readCount("proposals.size", MIN_PROPOSAL_BYTES);
    List<Proposal> proposals = new ArrayList<>(count);
    while (proposals.size() < count) {
      int flags = reader.readInt("proposal flags", 0, SCHEDULED_FLAG | INTENT_FLAG);
      proposals.add(
          new Proposal(
              (flags & SCHEDULED_FLAG) == 0
                  ? RequestCodec.readCommand(reader)
                  : new Payload.ScheduledCommand(
                      reader.readBytes("command", Payload.ClientCommand.MAX_COMMAND_BYTES)),
              (flags & INTENT_FLAG) == 0
                  ? null
                  : new IntentId(
                      readGrantPosition(reader), reader.readNonNegativeLong("intent.number")),
              reader.readInt("hopCount", 0, Integer.MAX_VALUE)));
    }
    return proposals;
  }
}
