package io.sunlog.core.model.log;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/**
 * Encodes operators' changes and cluster-wide settings, for the log, snapshots and the wire.
 * Malformed input throws {@link IllegalArgumentException}.
 */
public final class OperatorCodec {
  private static final byte SET_POLICY = 1;
  private static final byte MOVE_LEADER = 2;
  private static final byte ANNOUNCE_SALE = 3;
  private static final byte CANCEL_ANNOUNCEMENTS = 4;
  private static final int INITIAL_CAPACITY = 64;

  private OperatorCodec() {}

  public static byte[] encodeChange(Payload.OperatorChange change) {
    ByteOutput output = new ByteOutput(INITIAL_CAPACITY);
    output.writeVarLong(change.id().clientId().issueIndex());
    output.writeFixedLong(change.id().clientId().randomBits());
    output.writeVarLong(change.id().sequence());
    output.writeVarLong(change.id().firstUnansweredSequence());
    output.writeFixedLong(change.expectedRevision());
    writeCommand(change.command(), output);
    byte[] objection = change.objection().getBytes(StandardCharsets.UTF_8);
    output.writeBytes(objection, 0, objection.length);
    return output.toArray();
  }

  public static Payload.OperatorChange decodeChange(byte[] encoded) {
    ByteInput input = new ByteInput(encoded, 0);
    return new Payload.OperatorChange(
        new WriteId(
            new ClientId(readCount("issueIndex", input), input.readFixedLong()),
            readCount("sequence", input),
            readCount("firstUnansweredSequence", input)),
        input.readFixedLong(),
        readCommand(input),
        new String(
            Arrays.copyOfRange(encoded, input.getOffset(), encoded.length),
            StandardCharsets.UTF_8));
  }

  /** Returns the bytes by which a session tells a resent change from another. */
  public static byte[] encodeCommand(OperatorCommand command) {
    ByteOutput output = new ByteOutput(INITIAL_CAPACITY);
    writeCommand(command, output);
    return output.toArray();
  }

  public static byte[] encodeSettings(Map<Setting, Integer> values) {
    ByteOutput output = new ByteOutput(INITIAL_CAPACITY);
    writeSettings(values, output);
    return output.toArray();
  }

  public static Map<Setting, Integer> decodeSettings(byte[] encoded) {
    ByteInput input = new ByteInput(encoded, 0);
    Map<Setting, Integer> values = readSettings(input);
    input.requireEnd();
    return values;
  }

  private static void writeCommand(OperatorCommand command, ByteOutput output) {
    switch (command) {
      case OperatorCommand.SetPolicy(Map<Setting, Integer> values) -> {
        output.writeByte(SET_POLICY);
        writeSettings(values, output);
      }
      case OperatorCommand.MoveLeader(int target) -> {
        output.writeByte(MOVE_LEADER);
        output.writeVarLong(target);
      }
      case OperatorCommand.AnnounceSale(int replica, long openingMillis) -> {
        output.writeByte(ANNOUNCE_SALE);
        output.writeVarLong(replica);
        output.writeFixedLong(openingMillis);
      }
      case OperatorCommand.CancelAnnouncements(int replica) -> {
        output.writeByte(CANCEL_ANNOUNCEMENTS);
        output.writeVarLong(replica);
      }
    }
  }

  private static OperatorCommand readCommand(ByteInput input) {
    byte tag = input.readByte();
    return switch (tag) {
      case SET_POLICY -> new OperatorCommand.SetPolicy(readSettings(input));
      case MOVE_LEADER -> new OperatorCommand.MoveLeader(readReplica(input));
      case ANNOUNCE_SALE ->
          new OperatorCommand.AnnounceSale(readReplica(input), input.readFixedLong());
      case CANCEL_ANNOUNCEMENTS -> new OperatorCommand.CancelAnnouncements(readReplica(input));
      default -> throw new IllegalArgumentException("unknown operator command " + tag);
    };
  }

  private static int readReplica(ByteInput input) {
    return input.readInt("replica", 0, Membership.MAX_REPLICA_COUNT - 1);
  }

  private static long readCount(String field, ByteInput input) {
    long value = input.readVarLong();
    if (value < 0) {
      throw new IllegalArgumentException(field + " must not be negative, but is " + value);
    }
    return value;
  }

  private static void writeSettings(Map<Setting, Integer> values, ByteOutput output) {
    output.writeVarLong(values.size());
    for (Setting setting : Setting.values()) {
      Integer value = values.get(setting);
      if (value != null) {
        output.writeByte(setting.getCode());
        output.writeVarLong(value);
      }
    }
  }

  private static Map<Setting, Integer> readSettings(ByteInput input) {
    Map<Setting, Integer> values = new EnumMap<>(Setting.class);
    for (int count = input.readInt("values.size", 0, Setting.values().length); count > 0; count--) {
      Setting setting = Setting.fromCode(input.readByte());
      if (!setting.isClusterWide()) {
        throw new IllegalArgumentException(setting.getKey() + " is not a cluster-wide setting");
      }
      values.put(setting, input.readInt(setting.getKey(), 0, Integer.MAX_VALUE));
    }
    var _ = TuningPolicy.AUTOMATIC.withValues(values);
    return Collections.unmodifiableMap(values);
  }
}
