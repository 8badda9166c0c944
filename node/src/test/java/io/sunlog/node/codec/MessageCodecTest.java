package io.sunlog.node.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.ReadStrategy;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MessageCodecTest {
  private static final int REPLICA_COUNT = 5;
  private static final MessageCodec CODEC = new MessageCodec(REPLICA_COUNT);

  @Test
  void generatorCoversEveryPermittedType() {
    Set<Class<?>> generatedTypes = new HashSet<>();
    for (Message message : generateMessages(0, REPLICA_COUNT)) {
      generatedTypes.add(message.getClass());
      if (message instanceof Message.ProxyRequest proxy) {
        generatedTypes.add(proxy.request().getClass());
      } else if (message instanceof Message.ProxyReply proxy) {
        generatedTypes.add(proxy.outcome().getClass());
      }
    }

    assertThat(generatedTypes)
        .containsExactlyInAnyOrderElementsOf(
            Stream.<Class<?>>of(Message.class, Request.Control.class, Outcome.class)
                .flatMap(MessageCodecTest::listConcreteTypes)
                // A gateway gives these a client id, so they have no encoding.
                .filter(
                    type ->
                        type != Request.AnonymousChange.class
                            && !Request.Change.class.isAssignableFrom(type))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9, 31})
  void decodesWhatItEncoded(int replicaCount) {
    MessageCodec codec = new MessageCodec(replicaCount);
    for (int seed = 0; seed < 50; seed++) {
      for (Message message : generateMessages(seed, replicaCount)) {
        byte[] encoded = encodeMessage(message);
        Message decoded = codec.decodeMessage(Unpooled.wrappedBuffer(encoded));
        assertThat(encodeMessage(decoded)).as("seed %d", seed).isEqualTo(encoded);
        assertThat(decoded)
            .as("seed %d", seed)
            .usingRecursiveComparison()
            .withEqualsForType(Arrays::equals, byte[].class)
            .isEqualTo(message);
      }
    }
  }

  @Test
  void rejectsEveryTruncationAndTrailingBytes() {
    for (Message message : generateMessages(1, REPLICA_COUNT)) {
      byte[] encoded = encodeMessage(message);
      for (int length = 0; length <= encoded.length + 1; length++) {
        if (length != encoded.length) {
          ByteBuf input = Unpooled.wrappedBuffer(Arrays.copyOf(encoded, length));
          assertThatThrownBy(() -> CODEC.decodeMessage(input))
              .isInstanceOf(MalformedMessageException.class);
        }
      }
    }
  }

  @Test
  void throwsOnlyMalformedMessageExceptionForMutatedInput() {
    int rejectedCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      for (Message message : generateMessages(seed, REPLICA_COUNT)) {
        byte[] encoded = encodeMessage(message);
        for (int attempt = 0; attempt < 30; attempt++) {
          try {
            CODEC.decodeMessage(Unpooled.wrappedBuffer(mutateBytes(encoded, random)));
          } catch (MalformedMessageException e) {
            rejectedCount++;
          }
        }
      }
    }
    assertThat(rejectedCount).isGreaterThan(10_000);
  }

  /** Returns a heartbeat that is valid but for one more element in each array of replicas. */
  private static Message createLargerHeartbeat() throws ReflectiveOperationException {
    Message valid = new MessageGenerator(0, REPLICA_COUNT).generateMessages().getFirst();
    List<Object> values = new ArrayList<>();
    List<Class<?>> types = new ArrayList<>();
    for (RecordComponent component : Message.Heartbeat.class.getRecordComponents()) {
      Object value = component.getAccessor().invoke(valid);
      values.add(value instanceof int[] array ? Arrays.copyOf(array, REPLICA_COUNT + 1) : value);
      types.add(component.getType());
    }
    return Message.Heartbeat.class
        .getConstructor(types.toArray(Class<?>[]::new))
        .newInstance(values.toArray());
  }

  @Test
  void rejectsValuesThatExceedTheMembership() throws ReflectiveOperationException {
    Message largerHeartbeat = createLargerHeartbeat();

    assertRejected(largerHeartbeat, "roundTripMicros.size must be from 5 to 5, not 6");
    assertRejected(new Message.ReadProbe(5, 1, 1, false, 0), "gateway must be from 0 to 4, not 5");
    var move =
        new Payload.OperatorChange(
            new WriteId(new ClientId(1, 1), 1, 0), 1, new OperatorCommand.MoveLeader(5));
    assertRejected(new Message.ProxyRequest(1, new Request.ExecuteChange(move)), "change.replica");
    assertRejected(createAppend(1, 1, move), "change.replica");
    assertRejected(new Message.ProbeReply(1, 1, 1, 1, LogPosition.ORIGIN, 6, false), "readQuorum");
    assertRejected(
        new Message.VoteRequest(1, false, LogPosition.ORIGIN, List.of(1L), false), "bootIds.size");
    assertRejected(
        new Message.Append(1, 1, true, false, LogPosition.ORIGIN, List.of(), 0, 1 << 5),
        "quorumReaders");
    assertRejected(createAppend(1, 1, new Payload.NoOp(5)), "leader");
    assertRejected(createAppend(1, 1, new Payload.Handoff(5, 1)), "target");
    assertRejected(createAppend(1, 1, new Payload.Rejoin(-1, 1)), "replica");
    assertRejected(createAppend(1, 1, new Payload.RejoinAll(0, List.of(1L))), "bootIds.size");
    assertRejected(
        createAppend(1, 1, new Payload.Configuration(new QuorumConfiguration(0, 5))),
        "replicationQuorum");
  }

  @Test
  void rejectsEntriesThatDoNotContinueTheLog() {
    assertThatThrownBy(() -> encodeMessage(createAppend(2, 1, new Payload.NoOp(0))))
        .hasMessage("entry index 2 follows 0");
    assertRejected(createAppend(1, 2, new Payload.NoOp(0)), "entry term");
  }

  /** Enums travel as ordinals: append new constants, or raise the wire version. */
  @Test
  void enumConstantsKeepTheirOrder() {
    assertThat(VoterState.values())
        .startsWith(
            VoterState.VOTER,
            VoterState.VERIFYING,
            VoterState.UNVERIFIED,
            VoterState.REJOIN_REQUIRED);
    assertThat(ReadStrategy.values())
        .startsWith(
            ReadStrategy.LEADER, ReadStrategy.QUORUM, ReadStrategy.LEASE, ReadStrategy.REGIONAL);
    assertThat(Outcome.Reason.values())
        .startsWith(Outcome.Reason.TIMEOUT, Outcome.Reason.OVERLOADED, Outcome.Reason.NO_LEADER);
  }

  @Test
  void encodesAProbeReplyAsItsTagAndComponents() {
    Message reply = new Message.ProbeReply(0x0102, 300, 7, -1, new LogPosition(7, 128), 3, true);

    assertThat(ByteBufUtil.hexDump(encodeMessage(reply)))
        .isEqualTo("15" + "0000000000000102" + "d804" + "07" + "01" + "078001" + "03" + "01");
  }

  private static List<Message> generateMessages(int seed, int replicaCount) {
    return new MessageGenerator(seed, replicaCount).generateMessages();
  }

  private static Message createAppend(long entryIndex, long entryTerm, Payload payload) {
    List<LogEntry> entries = List.of(LogEntry.create(entryIndex, entryTerm, 0, payload));
    return new Message.Append(1, 1, true, false, LogPosition.ORIGIN, entries, 0, 0);
  }

  private static void assertRejected(Message message, String expectedText) {
    assertThatThrownBy(() -> CODEC.decodeMessage(Unpooled.wrappedBuffer(encodeMessage(message))))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining(expectedText);
  }

  private static byte[] encodeMessage(Message message) {
    ByteBuf output = Unpooled.buffer();
    CODEC.encodeMessage(message, output);
    return ByteBufUtil.getBytes(output);
  }

  /** Replaces one byte, or fills a short run with 0xFF, which makes huge lengths and counts. */
  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] mutated = original.clone();
    int index = random.nextInt(mutated.length);
    if (random.nextBoolean()) {
      mutated[index] = (byte) random.nextInt();
    } else {
      int endIndex = Math.min(mutated.length, index + 1 + random.nextInt(11));
      Arrays.fill(mutated, index, endIndex, (byte) 0xFF);
    }
    return mutated;
  }

  private static Stream<Class<?>> listConcreteTypes(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(MessageCodecTest::listConcreteTypes)
        : Stream.of(type);
  }
}
