package io.sunlog.core.model.log;

import io.sunlog.core.tuning.TuningPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the grants and operators' entries of protocols 1 to 3. Tickets do not affect a replay.
 */
final class LegacyPayloadDecoder {
  private static final byte POLICY_CHANGE = 8;
  private static final byte UNWITNESSED_GRANT = 9;
  private static final byte OPERATOR_ACTION = 12;
  private static final byte ANNOUNCEMENT = 25;
  private static final byte POLICY_CHANGE_DURING_EDIT = 26;
  private static final byte POLICY_CHANGE_WITH_UNREAD_FILES = 27;

  private static final int TICKET_BYTES = 3 * Long.BYTES;
  private static final int UNREAD_FILES_BYTES = Integer.BYTES + Long.BYTES;
  private static final List<Payload.OperatorAction.Kind> ACTION_KINDS =
      List.of(Payload.OperatorAction.Kind.values());

  private LegacyPayloadDecoder() {}

  static Payload readPayload(byte kind, ByteBuffer input) {
    return switch (kind) {
      case POLICY_CHANGE -> readPolicyChange(0, input);
      case POLICY_CHANGE_DURING_EDIT -> readPolicyChange(input.get(), input);
      case POLICY_CHANGE_WITH_UNREAD_FILES -> {
        input.get(new byte[UNREAD_FILES_BYTES]);
        yield readPolicyChange(input.get(), input);
      }
      case UNWITNESSED_GRANT ->
          Payload.GrantScopes.createUnwitnessed(
              input.get(), input.getLong(), PayloadCodec.readScopes(input));
      case OPERATOR_ACTION -> readAction(readActionKind(input), null, input);
      case ANNOUNCEMENT ->
          readAction(Payload.OperatorAction.Kind.ANNOUNCE_SALE, input.getLong(), input);
      default -> throw new IllegalArgumentException("unknown entry kind " + kind);
    };
  }

  private static Payload readPolicyChange(int otherValueCount, ByteBuffer input) {
    if (otherValueCount < 0) {
      throw new IllegalArgumentException("configuredValues cannot have size " + otherValueCount);
    }
    List<Integer> configuredValues = new ArrayList<>();
    while (configuredValues.size() < otherValueCount) {
      configuredValues.add(input.getInt());
    }
    TuningPolicy.Setting setting = TuningPolicy.Setting.fromCode(input.get());
    int value = input.getInt();
    configuredValues.addFirst(input.getInt());
    if (input.hasRemaining()) {
      skipTicket(input);
    }
    return new Payload.PolicyChange(setting, value, List.copyOf(configuredValues));
  }

  private static Payload readAction(
      Payload.OperatorAction.Kind kind, @Nullable Long openingMillis, ByteBuffer input) {
    int replica = input.get();
    skipTicket(input);
    return new Payload.OperatorAction(kind, replica, openingMillis);
  }

  /** A ticket is the last field of its payload, and may end with an {@code int}. */
  private static void skipTicket(ByteBuffer input) {
    input.get(new byte[TICKET_BYTES + (input.remaining() > TICKET_BYTES ? Integer.BYTES : 0)]);
  }

  private static Payload.OperatorAction.Kind readActionKind(ByteBuffer input) {
    byte code = input.get();
    if (code < 0 || code >= ACTION_KINDS.size()) {
      throw new IllegalArgumentException("unknown operator action " + code);
    }
    return ACTION_KINDS.get(code);
  }
}
