package io.sunlog.core.model.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class CommandBatchTest {
  private static final BatchOrigin ORIGIN = new BatchOrigin(3, -77, 100_000);

  private final SplittableRandom random = new SplittableRandom(1);
  private final CommandBatchBuilder builder = new CommandBatchBuilder();
  private final List<Payload.Command> commands = new ArrayList<>();
  private final List<Long> scopes = new ArrayList<>();

  @Test
  void cursorReturnsTheAddedCommands() {
    for (int round = 0; round < 40; round++) {
      CommandBatch batch = CommandBatch.wrap(buildRandomBatch(round % 4 == 0).getArray(), 0);

      assertThat(batch.getOrigin()).isEqualTo(ORIGIN);
      assertThat(batch.getScopeCount()).isEqualTo((int) scopes.stream().distinct().count());
      assertThat(verifyCommands(batch)).hasSize(commands.size()).isSorted();
    }
  }

  @Test
  void repeatedSplitsKeepEachCommandAtItsPosition() {
    for (int round = 0; round < 40; round++) {
      List<Integer> positions = new ArrayList<>();
      for (CommandBatch half : buildRandomBatch(round % 4 == 0).split(scope -> scope & 1)) {
        for (CommandBatch part : half.split(scope -> scope)) {
          assertThat(part.getOrigin()).isEqualTo(ORIGIN);
          assertThat(part.getScopeCount()).isEqualTo(1);
          assertThat(part.isPartial()).isEqualTo(part.getCommandCount() < commands.size());
          positions.addAll(verifyCommands(CommandBatch.wrap(part.getArray(), 0)));
        }
      }
      assertThat(positions).hasSize(commands.size()).doesNotHaveDuplicates();
    }
  }

  @Test
  void copyWithAnotherOriginHasTheSameCommands() {
    CommandBatch batch = buildRandomBatch(false);
    CommandBatch copy = batch.withOrigin(BatchOrigin.NONE);

    assertThat(copy.getOrigin()).isEqualTo(BatchOrigin.NONE);
    assertThat(verifyCommands(copy)).hasSize(commands.size());
    assertThat(copy.withOrigin(ORIGIN)).isEqualTo(batch);
  }

  @Test
  void containsItsPartsButNoOtherBatchOfTheSameOrigin() {
    for (int round = 0; round < 40; round++) {
      CommandBatch batch = buildRandomBatch(false);
      CommandBatch other = buildRandomBatch(false);
      for (CommandBatch half : batch.split(scope -> scope & 1)) {
        assertThat(batch.containsBatch(half)).isTrue();
        assertThat(half.split(scope -> scope))
            .allMatch(batch::containsBatch)
            .noneMatch(other::containsBatch);
      }
    }
  }

  @Test
  void entryAndResultsHaveTheStoredLayout() {
    builder.addCommand(new Payload.ClientCommand(new ClientId(5, 6), 3, 1, new byte[] {10}), 7);
    builder.addCommand(new Payload.ClientCommand(new ClientId(5, 6), 4, 1, new byte[] {11}), 7);
    LogEntry entry = LogEntry.create(1, 2, 3, builder.build(new BatchOrigin(4, 8, 300)), null);
    FeedRecordBuilder results = new FeedRecordBuilder();
    results.addResult(AppliedEntry.Disposition.DUPLICATE, new byte[] {12});
    results.addResult(AppliedEntry.Disposition.SESSION_EXPIRED, new byte[0]);

    assertThat(HexFormat.of().formatHex(entry.getEncoded()))
        .isEqualToIgnoringWhitespace(
            """
            0000000000000001 0000000000000002 0000000000000003 0e
            04 04 0000000000000008 ac02 02 01 0000000000000007
            03 05 0000000000000006 03 02 0a
            00 02 07 05 0b
            """);
    assertThat(HexFormat.of().formatHex(results.build(entry).results())).isEqualTo("090c03");
    assertThat(Arrays.toString(AppliedEntry.Disposition.values()))
        .isEqualTo("[EXECUTED, DUPLICATE, SEQUENCE_REUSED, SESSION_EXPIRED, PROTOCOL]");
  }

  @Test
  void truncatedOrExtendedBatchIsRejected() {
    byte[] encoded = buildRandomBatch(false).getArray();
    for (int length = 0; length <= encoded.length + 1; length++) {
      byte[] resized = Arrays.copyOf(encoded, length);
      if (length != encoded.length) {
        assertThatIllegalArgumentException().isThrownBy(() -> CommandBatch.wrap(resized, 0));
      }
    }
  }

  @Test
  void largestCommandFitsOnlyAnEmptyBatch() {
    Payload.Command largest =
        new Payload.ClientCommand(
            new ClientId(-1, -1), -1, 0, new byte[Payload.ClientCommand.MAX_COMMAND_BYTES]);
    builder.addCommand(largest, 1);

    assertThat(builder.hasCapacityFor(0)).isFalse();
    assertThatIllegalStateException().isThrownBy(() -> builder.addCommand(largest, 1));
    assertThat(builder.build(ORIGIN).getSizeBytes()).isLessThan(CommandBatch.MAX_ENCODED_BYTES);
  }

  private CommandBatch buildRandomBatch(boolean scheduled) {
    commands.clear();
    scopes.clear();
    ClientId clientId = new ClientId(0, 0);
    for (int remaining = random.nextInt(1, 12); remaining > 0; remaining--) {
      byte[] bytes = new byte[random.nextInt(100)];
      random.nextBytes(bytes);
      if (random.nextBoolean()) {
        clientId = new ClientId(generateNumber(), random.nextLong());
      }
      commands.add(
          scheduled
              ? new Payload.ScheduledCommand(bytes)
              : new Payload.ClientCommand(clientId, generateNumber(), generateNumber(), bytes));
      scopes.add(random.nextLong(-2, 3));
      assertThat(builder.addCommand(commands.getLast(), scopes.getLast()))
          .isEqualTo(commands.size() - 1);
    }
    return builder.build(ORIGIN);
  }

  private long generateNumber() {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  /** Compares each command with the one added at its position, and returns the positions. */
  private List<Integer> verifyCommands(CommandBatch batch) {
    List<Integer> positions = new ArrayList<>();
    for (CommandCursor cursor = batch.openCursor(); cursor.moveToNext(); ) {
      assertThat(cursor.getOrdinal()).isEqualTo(positions.size());
      assertThat(cursor.getScope()).isEqualTo(scopes.get(cursor.getPosition()));
      assertThat(cursor.toPayload())
          .usingRecursiveComparison()
          .isEqualTo(commands.get(cursor.getPosition()));
      positions.add(cursor.getPosition());
    }
    return positions;
  }
}
