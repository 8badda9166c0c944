package io.sunlog.core.model.log;

import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The result of a {@link Payload.OperatorChange}, which its session and the change feed keep.
 *
 * @param index that of the entry which decided the change. A resent copy has a later one
 * @param value depends on {@code code}, and is otherwise 0
 * @param objection the leader's, if {@code code} is {@link Code#LEADER_OBJECTED}
 */
public record ChangeResult(Code code, long index, long value, String objection) {
  private static final List<Code> CODES = List.of(Code.values());

  /** The ordinals are stored. Only {@link #APPLIED} has an effect. */
  public enum Code {
    APPLIED,
    /** The value is the revision of the conflicting change, or else the present one. */
    REVISION_MISMATCH,
    LEADER_OBJECTED,
    /** The value is {@code min_replication_quorum}. */
    QUORUM_BELOW_MINIMUM,
    /** The value is the pinned {@code replication_quorum}. */
    MINIMUM_ABOVE_QUORUM,
    PINNED_LEADERS_EXCLUDED,
    TARGET_EXCLUDED,
    TARGET_NOT_PINNED,
    /** The value is the wall time of the entry. */
    OPENING_OUT_OF_RANGE,
    TOO_MANY_SALES,
    SEQUENCE_REUSED,
    SESSION_EXPIRED
  }

  public ChangeResult(Code code, long index, long value) {
    this(code, index, value, "");
  }

  /** Returns whether the entry at {@code entryIndex}, which has this result, changed the state. */
  public boolean tookEffectAt(long entryIndex) {
    return code == Code.APPLIED && index == entryIndex;
  }

  @SuppressWarnings("EnumOrdinal") // CODES is the inverse.
  public byte[] encodeResult() {
    byte[] text = objection.getBytes(StandardCharsets.UTF_8);
    ByteOutput output = new ByteOutput(32);
    output.writeVarLong(code.ordinal());
    output.writeVarLong(index);
    output.writeVarLong(value);
    output.writeBytes(text, 0, text.length);
    return output.toArray();
  }

  /** Throws {@link IllegalArgumentException} if {@code encoded} is malformed. */
  public static ChangeResult decodeResult(byte[] encoded) {
    ByteInput input = new ByteInput(encoded, 0);
    return new ChangeResult(
        CODES.get(input.readInt("code", 0, CODES.size() - 1)),
        input.readVarLong(),
        input.readVarLong(),
        new String(
            encoded,
            input.getOffset(),
            encoded.length - input.getOffset(),
            StandardCharsets.UTF_8));
  }
}
