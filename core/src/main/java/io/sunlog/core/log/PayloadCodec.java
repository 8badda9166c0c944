package io.sunlog.core.log;

import io.sunlog.core.quorum.QuorumConfiguration;
import io.sunlog.core.tuning.TuningPolicy;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Encodes a {@link Payload} as a kind byte and its fields. A command fills the remaining bytes. */
final class PayloadCodec {
  static final byte CLIENT_COMMAND = 1;
  static final byte SCHEDULED_COMMAND = 2;
  private static final byte NO_OP = 3;
  private static final byte CONFIGURATION = 4;
  private static final byte HANDOFF = 5;
  private static final byte REJOIN = 6;
  private static final byte REJOIN_ALL = 7;
  static final byte POLICY_CHANGE = 8;
  private static final byte GRANT_SCOPES = 9;
  private static final byte REVOKE_GRANT = 10;
  private static final byte ACTIVATE_GRANT = 11;
  private static final byte MEMORY_BUDGET = 20;
  private static final byte CLUSTER_VERSION = 21;
  static final byte OPERATOR_ACTION = 12;
  private static final byte ANNOUNCEMENT = 25;
  private static final byte POLICY_CHANGE_DURING_EDIT = 26;
  private static final byte POLICY_CHANGE_WITH_UNREAD_FILES = 27;
  static final byte RECOVERY = 13;
  private static final byte RETENTION = 40;

  /** Precedes a {@link CommandBatch}, which is not a payload. */
  static final byte COMMAND_BATCH = 14;

  private static final int TICKET_BYTES = 3 * Long.BYTES;
  private static final List<Payload.OperatorAction.Kind> ACTION_KINDS =
      List.of(Payload.OperatorAction.Kind.values());
  private static final int CLIENT_HEADER_BYTES = 4 * Long.BYTES;

  private PayloadCodec() {}

  static int getEncodedSize(Payload payload) {
    return 1
        + switch (payload) {
          case Payload.ClientCommand client -> CLIENT_HEADER_BYTES + client.command().length;
          case Payload.ScheduledCommand scheduled -> scheduled.command().length;
          case Payload.NoOp _ -> 1;
          case Payload.Retention _ -> Long.BYTES;
          case Payload.MemoryBudget _ -> 1 + 2 * Long.BYTES;
          case Payload.ClusterVersion _ -> 2 * Integer.BYTES;
          case Payload.Configuration _ -> 2;
          case Payload.Handoff _, Payload.Rejoin _ -> 1 + Long.BYTES;
          case Payload.RejoinAll all -> 1 + Long.BYTES * all.bootIds().size();
          case Payload.PolicyChange change ->
              1
                  + 2 * Integer.BYTES
                  + (change.ticket() == null ? 0 : getEncodedSize(change.ticket()))
                  + (change.unreadFiles() == null ? 0 : Integer.BYTES + Long.BYTES)
                  + (change.unreadFiles() == null && change.otherConfiguredValues().isEmpty()
                      ? 0
                      : 1)
                  + Integer.BYTES * change.otherConfiguredValues().size();
          case Payload.OperatorAction action ->
              1
                  + getEncodedSize(action.ticket())
                  + (action.openingMillis() == null ? 1 : Long.BYTES);
          case Payload.Recovery recovery -> (recovery.movedCount() == 0 ? 1 : 2) * Long.BYTES;
          case Payload.GrantScopes grant -> 1 + Long.BYTES * (1 + grant.scopes().length);
          case Payload.ActivateGrant _, Payload.RevokeGrant _ -> Long.BYTES;
        };
  }

  private static int getEncodedSize(Ticket ticket) {
    return TICKET_BYTES + (ticket.uncertaintyMillis() == 0 ? 0 : Integer.BYTES);
  }

  static void encodePayload(Payload payload, ByteBuffer output) {
    switch (payload) {
      case Payload.ClientCommand client ->
          output
              .put(CLIENT_COMMAND)
              .putLong(client.clientId().issueIndex())
              .putLong(client.clientId().randomBits())
              .putLong(client.sequence())
              .putLong(client.firstUnansweredSequence())
              .put(client.command());
      case Payload.ScheduledCommand(byte[] command) -> output.put(SCHEDULED_COMMAND).put(command);
      case Payload.NoOp(int leader) -> output.put(NO_OP).put((byte) leader);
      case Payload.Configuration(QuorumConfiguration quorums) ->
          output
              .put(CONFIGURATION)
              .put((byte) quorums.replicationQuorum())
              .put((byte) quorums.readQuorum());
      case Payload.Handoff(int target, long bootId) ->
          output.put(HANDOFF).put((byte) target).putLong(bootId);
      case Payload.Rejoin(int replica, long bootId) ->
          output.put(REJOIN).put((byte) replica).putLong(bootId);
      case Payload.RejoinAll(int leader, List<Long> bootIds) -> {
        output.put(REJOIN_ALL).put((byte) leader);
        bootIds.forEach(output::putLong);
      }
      case Payload.PolicyChange change -> {
        if (change.unreadFiles() instanceof Payload.UnreadFiles(int replicas, long timeMillis)) {
          output.put(POLICY_CHANGE_WITH_UNREAD_FILES).putInt(replicas).putLong(timeMillis);
          writeConfiguredValues(change.otherConfiguredValues(), output);
        } else if (change.otherConfiguredValues().isEmpty()) {
          output.put(POLICY_CHANGE);
        } else {
          output.put(POLICY_CHANGE_DURING_EDIT);
          writeConfiguredValues(change.otherConfiguredValues(), output);
        }
        output
            .put(change.setting().getCode())
            .putInt(change.value())
            .putInt(change.configuredValue());
        if (change.ticket() != null) {
          writeTicket(change.ticket(), output);
        }
      }
      case Payload.OperatorAction action -> {
        Long openingMillis = action.openingMillis();
        if (openingMillis == null) {
          output.put(OPERATOR_ACTION).put((byte) ACTION_KINDS.indexOf(action.kind()));
        } else {
          output.put(ANNOUNCEMENT).putLong(openingMillis);
        }
        output.put((byte) action.replica());
        writeTicket(action.ticket(), output);
      }
      case Payload.Recovery(long lastKeptIndex, long movedCount) -> {
        output.put(RECOVERY).putLong(lastKeptIndex);
        if (movedCount != 0) {
          output.putLong(movedCount);
        }
      }
      case Payload.GrantScopes(int holder, long bootId, long[] scopes) -> {
        output.put(GRANT_SCOPES).put((byte) holder).putLong(bootId);
        Arrays.stream(scopes).forEach(output::putLong);
      }
      case Payload.Retention(long firstIndex) -> output.put(RETENTION).putLong(firstIndex);
      case Payload.ActivateGrant(long grantIndex) -> output.put(ACTIVATE_GRANT).putLong(grantIndex);
      case Payload.RevokeGrant(long grantIndex) -> output.put(REVOKE_GRANT).putLong(grantIndex);
      case Payload.MemoryBudget(int replica, long stateBytes, long sessionBytes) ->
          output.put(MEMORY_BUDGET).put((byte) replica).putLong(stateBytes).putLong(sessionBytes);
      case Payload.ClusterVersion(int protocol, int stateMachine) ->
          output.put(CLUSTER_VERSION).putInt(protocol).putInt(stateMachine);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@link #decodePayload} would succeed. */
  static void validatePayload(byte[] encoded, int offset) {
    if (encoded[offset] != CLIENT_COMMAND || encoded.length - offset <= CLIENT_HEADER_BYTES) {
      decodePayload(encoded, offset);
    }
  }

  static Payload decodePayload(byte[] encoded, int offset) {
    ByteBuffer input = ByteBuffer.wrap(encoded, offset, encoded.length - offset);
    try {
      Payload payload = readPayload(input);
      if (input.hasRemaining()) {
        throw new IllegalArgumentException(input.remaining() + " bytes follow an entry's payload");
      }
      return payload;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(
          "an entry of kind " + encoded[offset] + " is truncated", e);
    }
  }

  private static Payload readPayload(ByteBuffer input) {
    byte kind = input.get();
    return switch (kind) {
      case CLIENT_COMMAND ->
          new Payload.ClientCommand(
              new ClientId(input.getLong(), input.getLong()),
              input.getLong(),
              input.getLong(),
              readRemainingBytes(input));
      case SCHEDULED_COMMAND -> new Payload.ScheduledCommand(readRemainingBytes(input));
      case NO_OP -> new Payload.NoOp(input.get());
      case CONFIGURATION ->
          new Payload.Configuration(new QuorumConfiguration(input.get(), input.get()));
      case HANDOFF -> new Payload.Handoff(input.get(), input.getLong());
      case REJOIN -> new Payload.Rejoin(input.get(), input.getLong());
      case REJOIN_ALL -> new Payload.RejoinAll(input.get(), readRemainingLongs(input));
      case POLICY_CHANGE -> readPolicyChange(List.of(), input);
      case POLICY_CHANGE_DURING_EDIT -> readPolicyChange(readConfiguredValues(input, 1), input);
      case POLICY_CHANGE_WITH_UNREAD_FILES -> {
        var unreadFiles = new Payload.UnreadFiles(input.getInt(), input.getLong());
        yield readPolicyChange(readConfiguredValues(input, 0), input).withUnreadFiles(unreadFiles);
      }
      case OPERATOR_ACTION ->
          new Payload.OperatorAction(readActionKind(input), input.get(), readTicket(input));
      case ANNOUNCEMENT -> {
        long openingMillis = input.getLong();
        yield new Payload.OperatorAction(
            Payload.OperatorAction.Kind.ANNOUNCE_SALE,
            input.get(),
            readTicket(input),
            openingMillis);
      }
      case RECOVERY ->
          new Payload.Recovery(input.getLong(), input.hasRemaining() ? input.getLong() : 0);
      case GRANT_SCOPES ->
          new Payload.GrantScopes(
              input.get(),
              input.getLong(),
              readRemainingLongs(input).stream().mapToLong(Long::longValue).toArray());
      case RETENTION -> new Payload.Retention(input.getLong());
      case ACTIVATE_GRANT -> new Payload.ActivateGrant(input.getLong());
      case REVOKE_GRANT -> new Payload.RevokeGrant(input.getLong());
      case MEMORY_BUDGET -> new Payload.MemoryBudget(input.get(), input.getLong(), input.getLong());
      case CLUSTER_VERSION -> new Payload.ClusterVersion(input.getInt(), input.getInt());
      default -> throw new IllegalArgumentException("unknown entry kind " + kind);
    };
  }

  private static Payload.PolicyChange readPolicyChange(
      List<Integer> otherConfiguredValues, ByteBuffer input) {
    return new Payload.PolicyChange(
        TuningPolicy.Setting.fromCode(input.get()),
        input.getInt(),
        input.getInt(),
        input.hasRemaining() ? readTicket(input) : null,
        otherConfiguredValues,
        null);
  }

  private static void writeConfiguredValues(List<Integer> values, ByteBuffer output) {
    output.put((byte) values.size());
    values.forEach(output::putInt);
  }

  private static List<Integer> readConfiguredValues(ByteBuffer input, int minCount) {
    int count = input.get();
    if (count < minCount) {
      throw new IllegalArgumentException("otherConfiguredValues cannot have size " + count);
    }
    return Stream.generate(input::getInt).limit(count).toList();
  }

  private static void writeTicket(Ticket ticket, ByteBuffer output) {
    output.putLong(ticket.term()).putLong(ticket.logTimeMillis()).putLong(ticket.randomBits());
    if (ticket.uncertaintyMillis() != 0) {
      output.putInt(ticket.uncertaintyMillis());
    }
  }

  /** A ticket is the last field of its payload. */
  private static Ticket readTicket(ByteBuffer input) {
    Ticket ticket = new Ticket(input.getLong(), input.getLong(), input.getLong());
    if (!input.hasRemaining()) {
      return ticket;
    }
    int uncertaintyMillis = input.getInt();
    if (uncertaintyMillis <= 0) {
      throw new IllegalArgumentException(
          "uncertaintyMillis must be positive, not " + uncertaintyMillis);
    }
    return ticket.withUncertainty(uncertaintyMillis);
  }

  private static Payload.OperatorAction.Kind readActionKind(ByteBuffer input) {
    byte code = input.get();
    if (code < 0 || code >= ACTION_KINDS.size()) {
      throw new IllegalArgumentException("unknown operator action " + code);
    }
    return ACTION_KINDS.get(code);
  }

  private static byte[] readRemainingBytes(ByteBuffer input) {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    return bytes;
  }

  private static List<Long> readRemainingLongs(ByteBuffer input) {
    List<Long> values = new ArrayList<>();
    while (input.hasRemaining()) {
      values.add(input.getLong());
    }
    return List.copyOf(values);
  }
}
