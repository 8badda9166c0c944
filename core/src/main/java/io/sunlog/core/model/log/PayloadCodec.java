package io.sunlog.core.model.log;

import io.sunlog.core.model.quorum.QuorumConfiguration;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes a {@link Payload} as a kind byte and its fields. A command fills the remaining bytes.
 * {@link LegacyPayloadDecoder} has the kinds 8, 9, 12 and 25 to 27.
 */
final class PayloadCodec {
  static final byte CLIENT_COMMAND = 1;
  static final byte SCHEDULED_COMMAND = 2;
  private static final byte NO_OP = 3;
  private static final byte CONFIGURATION = 4;
  private static final byte HANDOFF = 5;
  private static final byte REJOIN = 6;
  private static final byte REJOIN_ALL = 7;

  private static final byte REVOKE_GRANT = 10;
  private static final byte ACTIVATE_GRANT = 11;
  private static final byte MEMORY_BUDGET = 20;
  private static final byte CLUSTER_VERSION = 21;
  private static final byte MEMORY_AND_DISK_BUDGET = 22;
  private static final byte INITIAL_SETTINGS = 30;
  private static final byte OPERATOR_CHANGE = 31;
  static final byte RECOVERY = 13;
  private static final byte RETENTION = 40;
  private static final byte GRANT_SCOPES = 50;
  static final byte PADDING = 60;
  private static final byte WINDOW_SIZE = 61;
  private static final byte STATE_CHECK = 62;

  /** Precedes a {@link CommandBatch}, which is not a payload. */
  static final byte COMMAND_BATCH = 14;

  private static final int CLIENT_HEADER_BYTES = 4 * Long.BYTES;

  private PayloadCodec() {}

  static int getEncodedSize(Payload payload) {
    return 1
        + switch (payload) {
          case Payload.ClientCommand client -> CLIENT_HEADER_BYTES + client.command().length;
          case Payload.ScheduledCommand scheduled -> scheduled.command().length;
          case Payload.StateCheck _ -> 0;
          case Payload.NoOp _ -> 1;
          case Payload.Padding _, Payload.WindowSize _ -> Integer.BYTES;
          case Payload.Retention _ -> Long.BYTES;
          case Payload.MemoryBudget budget -> 1 + (budget.diskBytes() == 0 ? 2 : 3) * Long.BYTES;
          case Payload.ClusterVersion _ -> 2 * Integer.BYTES;
          case Payload.Configuration _ -> 2;
          case Payload.Handoff _, Payload.Rejoin _ -> 1 + Long.BYTES;
          case Payload.RejoinAll all -> 1 + Long.BYTES * all.bootIds().size();
          case Payload.InitialSettings initial ->
              OperatorCodec.encodeSettings(initial.values()).length;
          case Payload.OperatorChange change -> OperatorCodec.encodeChange(change).length;
          case Payload.PolicyChange _, Payload.OperatorAction _ -> throw createLegacyError(payload);
          case Payload.Recovery recovery ->
              Long.BYTES + (recovery.movedCount() == 0 ? 0 : Long.BYTES + 1);
          case Payload.GrantScopes grant ->
              2
                  + (1 + Long.BYTES) * grant.witnesses().size()
                  + Long.BYTES * (1 + grant.scopes().length);
          case Payload.ActivateGrant _, Payload.RevokeGrant _ -> Long.BYTES;
        };
  }

  private static IllegalArgumentException createLegacyError(Payload payload) {
    return new IllegalArgumentException("only earlier releases write " + payload);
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
      case Payload.Padding(int indexCount) -> output.put(PADDING).putInt(indexCount);
      case Payload.StateCheck _ -> output.put(STATE_CHECK);
      case Payload.WindowSize(int size) -> output.put(WINDOW_SIZE).putInt(size);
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
      case Payload.InitialSettings initial ->
          output.put(INITIAL_SETTINGS).put(OperatorCodec.encodeSettings(initial.values()));
      case Payload.OperatorChange change ->
          output.put(OPERATOR_CHANGE).put(OperatorCodec.encodeChange(change));
      case Payload.PolicyChange _, Payload.OperatorAction _ -> throw createLegacyError(payload);
      case Payload.Recovery(long lastKeptIndex, long movedCount, boolean renumbered) -> {
        output.put(RECOVERY).putLong(lastKeptIndex);
        if (movedCount != 0) {
          output.putLong(movedCount).put((byte) (renumbered ? 1 : 0));
        }
      }
      case Payload.GrantScopes grant -> {
        output.put(GRANT_SCOPES).put((byte) grant.witnesses().size());
        grant
            .witnesses()
            .forEach(start -> output.put((byte) start.replica()).putLong(start.bootId()));
        output.putLong(grant.holderStreamsId()).put((byte) (grant.leased() ? 1 : 0));
        Arrays.stream(grant.scopes()).forEach(output::putLong);
      }
      case Payload.Retention(long firstIndex) -> output.put(RETENTION).putLong(firstIndex);
      case Payload.ActivateGrant(long grantIndex) -> output.put(ACTIVATE_GRANT).putLong(grantIndex);
      case Payload.RevokeGrant(long grantIndex) -> output.put(REVOKE_GRANT).putLong(grantIndex);
      case Payload.MemoryBudget(
              int replica,
              long stateBytes,
              long sessionBytes,
              long diskBytes) -> {
        output.put(diskBytes == 0 ? MEMORY_BUDGET : MEMORY_AND_DISK_BUDGET);
        output.put((byte) replica).putLong(stateBytes).putLong(sessionBytes);
        if (diskBytes != 0) {
          output.putLong(diskBytes);
        }
      }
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
      case PADDING -> new Payload.Padding(input.getInt());
      case STATE_CHECK -> new Payload.StateCheck();
      case WINDOW_SIZE -> new Payload.WindowSize(input.getInt());
      case CONFIGURATION ->
          new Payload.Configuration(new QuorumConfiguration(input.get(), input.get()));
      case HANDOFF -> new Payload.Handoff(input.get(), input.getLong());
      case REJOIN -> new Payload.Rejoin(input.get(), input.getLong());
      case REJOIN_ALL -> new Payload.RejoinAll(input.get(), readRemainingLongs(input));
      case INITIAL_SETTINGS ->
          new Payload.InitialSettings(OperatorCodec.decodeSettings(readRemainingBytes(input)));
      case OPERATOR_CHANGE -> OperatorCodec.decodeChange(readRemainingBytes(input));
      case RECOVERY -> {
        long lastKeptIndex = input.getLong();
        yield input.hasRemaining()
            ? new Payload.Recovery(lastKeptIndex, input.getLong(), input.get() != 0)
            : new Payload.Recovery(lastKeptIndex, 0);
      }
      case GRANT_SCOPES -> readGrant(input);
      case RETENTION -> new Payload.Retention(input.getLong());
      case ACTIVATE_GRANT -> new Payload.ActivateGrant(input.getLong());
      case REVOKE_GRANT -> new Payload.RevokeGrant(input.getLong());
      case MEMORY_AND_DISK_BUDGET ->
          new Payload.MemoryBudget(input.get(), input.getLong(), input.getLong(), input.getLong());
      case MEMORY_BUDGET -> new Payload.MemoryBudget(input.get(), input.getLong(), input.getLong());
      case CLUSTER_VERSION -> new Payload.ClusterVersion(input.getInt(), input.getInt());
      default -> LegacyPayloadDecoder.readPayload(kind, input);
    };
  }

  private static Payload readGrant(ByteBuffer input) {
    List<Payload.GrantScopes.Witness> witnesses = new ArrayList<>();
    for (int remaining = input.get(); remaining > 0; remaining--) {
      witnesses.add(new Payload.GrantScopes.Witness(input.get(), input.getLong()));
    }
    return new Payload.GrantScopes(witnesses, input.getLong(), input.get() != 0, readScopes(input));
  }

  static long[] readScopes(ByteBuffer input) {
    return readRemainingLongs(input).stream().mapToLong(Long::longValue).toArray();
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
