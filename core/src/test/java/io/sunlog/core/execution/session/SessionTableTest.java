package io.sunlog.core.execution.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private static final Limits LIMITS =
      new Limits.Builder()
          .setSessionWindow(4)
          .setMaxSessionCount(2)
          .setMaxSessionBytes(1000)
          .build();
  private static final ClientId FIRST = new ClientId(1, 11);
  private static final ClientId SECOND = new ClientId(2, 22);
  private static final ClientId THIRD = new ClientId(3, 33);

  private SessionTable table = new SessionTable(LIMITS);
  private long lastIndex = 10;
  private int executionCount;

  private SessionTable.Execution applyCommand(
      ClientId id, long sequence, long firstUnanswered, byte[] command) {
    return table.applyCommand(
        ++lastIndex,
        new Payload.ClientCommand(id, sequence, firstUnanswered, command),
        () -> {
          executionCount++;
          return command;
        });
  }

  private AppliedEntry.Disposition applyCommand(ClientId id, long sequence) {
    return applyCommand(id, sequence, 0, new byte[] {1}).disposition();
  }

  @Test
  void idOfASiblingRecoveryWithHigherIndexesIsExpired() {
    lastIndex = IndexRanges.MIN_START_INDEX + IndexRanges.MIN_GAP;

    assertThat(applyCommand(new ClientId(lastIndex + IndexRanges.MIN_GAP, 44), 1))
        .isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(new ClientId(lastIndex, 55), 1))
        .isEqualTo(AppliedEntry.Disposition.EXECUTED);
  }

  @Test
  void skippedSequenceDoesNotRunAgainAfterItsOwnResultWasDropped() {
    dropResultOfThirdSequence();
    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.EXECUTED);

    applyCommand(SECOND, 1, 0, new byte[2000]);

    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
  }

  @Test
  void skippedSequenceRunsOnceAfterLaterResultsWereDroppedAndARestore() throws IOException {
    dropResultOfThirdSequence();
    table =
        SessionTable.restoreSnapshot(
            new DataInputStream(new ByteArrayInputStream(writeSnapshot(table))), LIMITS);

    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.EXECUTED);
    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.EXECUTED);
    assertThat(applyCommand(FIRST, 3)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    applyCommand(SECOND, 1, 0, new byte[2000]);
    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
  }

  @Test
  void skippedSequenceDoesNotRunAfterALaterOneHasExpired() {
    dropResultOfThirdSequence();

    assertThat(applyCommand(FIRST, 3)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
  }

  @Test
  void skippedSequenceDoesNotRunAfterItsCallerHasFencedIt() {
    dropResultOfThirdSequence();

    applyCommand(FIRST, 4, 2, new byte[1]);

    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.EXECUTED);
  }

  @Test
  void skippedSequenceExpiresInALogOfAnEarlierProtocol() {
    table.enableProtocol(3);
    dropResultOfThirdSequence();

    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
  }

  private void dropResultOfThirdSequence() {
    applyCommand(FIRST, 3, 0, new byte[2000]);
  }

  @Test
  void aRetryGetsTheFirstResultAndIndex() {
    SessionTable.Execution first = applyCommand(FIRST, 1, 0, new byte[] {7});
    SessionTable.Execution retry = applyCommand(FIRST, 1, 0, new byte[] {7});

    assertThat(retry.disposition()).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
    assertThat(retry.index()).isEqualTo(first.index());
    assertThat(retry.result()).containsExactly(7);
    assertThat(executionCount).isOne();
  }

  @Test
  void anotherCommandUnderAUsedSequenceIsNotExecuted() {
    applyCommand(FIRST, 1, 0, new byte[] {7});

    assertThat(applyCommand(FIRST, 1, 0, new byte[] {8}).disposition())
        .isEqualTo(AppliedEntry.Disposition.SEQUENCE_REUSED);
    assertThat(executionCount).isOne();
  }

  @Test
  void sequencesRunInAnyOrderWithinTheWindowOnly() {
    applyCommand(FIRST, 6);

    assertThat(applyCommand(FIRST, 3)).isEqualTo(AppliedEntry.Disposition.EXECUTED);
    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(FIRST, 6)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
  }

  @Test
  void aLateCopyOfAnAnsweredSequenceIsNotExecuted() {
    applyCommand(FIRST, 1);
    applyCommand(FIRST, 2, 2, new byte[] {1});

    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
  }

  @Test
  void anEvictedIdIsNeverTakenForANewOne() {
    applyCommand(FIRST, 1);
    applyCommand(SECOND, 1);
    applyCommand(THIRD, 1);

    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(executionCount).isEqualTo(3);
  }

  @Test
  void theByteLimitDropsTheOldestResultsAndKeepsTheirSessions() {
    applyCommand(FIRST, 1, 0, new byte[600]);
    applyCommand(SECOND, 1, 0, new byte[600]);

    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(SECOND, 1, 0, new byte[600]).disposition())
        .isEqualTo(AppliedEntry.Disposition.DUPLICATE);
    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.EXECUTED);
  }

  /** The results exceed a quarter of the byte limit, above which old ones are dropped. */
  @Test
  void indexRangeOfARestoreDoesNotMakeItsKeptResultsOld() {
    for (long sequence = 1; sequence <= 4; sequence++) {
      applyCommand(FIRST, sequence);
    }
    table.sealThrough(lastIndex);
    lastIndex = IndexRanges.MIN_START_INDEX;

    for (long sequence = 1; sequence <= 4; sequence++) {
      assertThat(applyCommand(FIRST, sequence)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
    }
    assertThat(applyCommand(FIRST, 5)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
  }

  @Test
  void byteLimitDropsOnlyTheOldestResultsOfARestore() {
    exceedByteLimitAfterARestore();

    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(FIRST, 4)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
  }

  @Test
  void protocol4DropsAllResultsOfARestore() {
    table.enableProtocol(4);

    exceedByteLimitAfterARestore();

    assertThat(applyCommand(FIRST, 4)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
  }

  /** CRASH-355: the start, or the first command, ended with an OutOfMemoryError. */
  @Test
  void tableOfALargerHeapIsRefusedWithTheHeapThatItNeeds() throws IOException {
    table = new SessionTable(Limits.DEFAULT);
    byte[] command = new byte[10_000];
    for (int sequence = 1; sequence <= 20; sequence++) {
      for (int client = 0; client < 100; client++) {
        applyCommand(new ClientId(1, client), sequence, 0, command);
      }
    }
    byte[] snapshot = writeSnapshot(table);

    assertThatThrownBy(() -> restoreTable(snapshot, 96 << 20))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("100 client ids need a larger heap than 96 MiB")
        .hasMessageContaining("-Xmx126m");
    assertThat(restoreTable(snapshot, 120 << 20).getModelledBytes())
        .isEqualTo(table.getModelledBytes());
  }

  @Test
  void freePagesOfARestoredTableStayEncoded() throws IOException {
    int slotCount = 100_000;
    table = new SessionTable(Limits.DEFAULT);
    for (int client = 0; client < slotCount; client++) {
      applyCommand(new ClientId(client, 0), 1);
    }
    table.setMemoryBudget(32 << 10);
    ClientId last = new ClientId(slotCount - 1, 0);
    applyCommand(last, 2);
    table = restoreTable(writeSnapshot(table), 256 << 20);
    table.setMemoryBudget(32 << 10);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

    // The byte limit makes this visit every slot.
    applyCommand(last, 3, 0, new byte[15_000]);

    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
        .isLessThan((long) slotCount * SessionPage.CELL_BYTES / 4);
  }

  private static SessionTable restoreTable(byte[] snapshot, long heapBytes) throws IOException {
    return SessionTable.restoreSnapshot(
        new DataInputStream(new ByteArrayInputStream(snapshot)),
        Limits.DEFAULT.withHeapBytes(heapBytes));
  }

  private void exceedByteLimitAfterARestore() {
    for (long sequence = 1; sequence <= 4; sequence++) {
      applyCommand(FIRST, sequence);
    }
    table.sealThrough(lastIndex);
    lastIndex = IndexRanges.MIN_START_INDEX;

    // One dropped result makes room for this one.
    applyCommand(new ClientId(lastIndex, 44), 1, 0, new byte[700]);
  }

  @Test
  void anAbandonedWriteStopsKeepingResultsBeforeTheByteLimit() {
    table =
        new SessionTable(
            new Limits.Builder()
                .setSessionWindow(64)
                .setMaxSessionCount(100)
                .setMaxSessionBytes(25_600)
                .build());
    ClientId idle = new ClientId(9, 99);
    applyCommand(idle, 1);
    for (long sequence = 1; sequence <= 60; sequence++) {
      for (long client = 1; client <= 10; client++) {
        applyCommand(new ClientId(client, 0), sequence, 1, new byte[] {1});
      }
    }

    // Reaching the limit would have dropped the idle client's result, which is the oldest.
    assertThat(applyCommand(idle, 1)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
    assertThat(applyCommand(new ClientId(1, 0), 40))
        .isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(new ClientId(1, 0), 55)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
  }

  @Test
  void aMemoryBudgetKeepsResultsThreeTimesAsLong() {
    for (boolean hasBudget : new boolean[] {false, true}) {
      table =
          new SessionTable(
              new Limits.Builder()
                  .setSessionWindow(64)
                  .setMaxSessionCount(100)
                  .setMaxSessionBytes(25_600)
                  .build());
      if (hasBudget) {
        table.setMemoryBudget(2 * 25_600);
      }
      for (long sequence = 1; sequence <= 60; sequence++) {
        for (long client = 1; client <= 10; client++) {
          applyCommand(new ClientId(client, 0), sequence);
        }
      }

      ClientId id = new ClientId(1, 0);
      assertThat(applyCommand(id, 30)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
      assertThat(applyCommand(id, 32) == AppliedEntry.Disposition.DUPLICATE).isEqualTo(hasBudget);
    }
  }

  @Test
  void reorderedSequencesRunOnceAndChangeNoEarlierCapture() throws IOException {
    table = new SessionTable(Limits.DEFAULT);
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Long> indexesBySequence = new HashMap<>();
    Map<Snapshot, byte[]> captures = new HashMap<>();
    long firstKept = 1;
    for (int step = 1; step <= 20_000; step++) {
      long sequence = Math.max(1, step - random.nextInt(random.nextBoolean() ? 3 : 1200));
      long firstUnanswered = random.nextInt(2000) == 0 ? sequence : 0;
      SessionTable.Execution execution =
          applyCommand(FIRST, sequence, firstUnanswered, new byte[] {(byte) sequence});

      if (sequence < firstKept) {
        assertThat(execution.disposition()).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
        continue;
      }
      if (indexesBySequence.putIfAbsent(sequence, lastIndex) == null) {
        firstKept = Math.max(firstKept, Math.max(firstUnanswered, sequence - 1023));
      }
      assertThat(execution.index()).isEqualTo(indexesBySequence.get(sequence));
      assertThat(execution.result()).containsExactly((byte) sequence);
      if (step % 500 == 0) {
        captures.put(table.captureSnapshot(), writeSnapshot(table));
      }
    }

    assertThat(executionCount).isEqualTo(indexesBySequence.size());
    for (Map.Entry<Snapshot, byte[]> capture : captures.entrySet()) {
      assertThat(writeSnapshot(capture.getKey())).isEqualTo(capture.getValue());
    }
  }

  @Test
  void aSnapshotKeepsResultsAndEvictionOrderAndIgnoresLaterCommands() throws IOException {
    applyCommand(FIRST, 1);
    applyCommand(SECOND, 1);
    applyCommand(FIRST, 1);
    Snapshot snapshot = table.captureSnapshot();
    applyCommand(FIRST, 2);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));

    table =
        SessionTable.restoreSnapshot(
            new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())), LIMITS);
    applyCommand(THIRD, 1);

    assertThat(applyCommand(SECOND, 1)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
    assertThat(applyCommand(FIRST, 2)).isEqualTo(AppliedEntry.Disposition.EXECUTED);
  }

  @Test
  void restoreOrdersEvictionsByAllBitsOfTheIndex() throws IOException {
    applyCommand(FIRST, 1);
    lastIndex = (1L << 40) - 2;
    applyCommand(SECOND, 1);
    applyCommand(FIRST, 1);

    table =
        SessionTable.restoreSnapshot(
            new DataInputStream(new ByteArrayInputStream(writeSnapshot(table))), LIMITS);
    applyCommand(THIRD, 1);

    assertThat(applyCommand(FIRST, 1)).isEqualTo(AppliedEntry.Disposition.DUPLICATE);
    assertThat(applyCommand(SECOND, 1)).isEqualTo(AppliedEntry.Disposition.SESSION_EXPIRED);
  }

  @Test
  void aRestoredTableWithEvictionsBehavesAsTheOriginalAndSharesUnchangedPages() throws IOException {
    Limits limits =
        new Limits.Builder()
            .setSessionWindow(4)
            .setMaxSessionCount(300)
            .setMaxSessionBytes(30_000)
            .build();
    SessionTable original = new SessionTable(limits);
    SessionTable restored = new SessionTable(limits);
    SplittableRandom random = new SplittableRandom(1);
    for (long index = 1; index <= 5000; index++) {
      ClientId id = new ClientId(Math.max(0, index / 4 - random.nextInt(400)), 0);
      Payload.ClientCommand command =
          new Payload.ClientCommand(id, 1 + random.nextInt(3), 0, new byte[0]);
      assertThat(restored.applyCommand(index, command, () -> new byte[1]))
          .usingRecursiveComparison()
          .isEqualTo(original.applyCommand(index, command, () -> new byte[1]));
      if (index % 50 == 0) {
        byte[] bytes = writeSnapshot(restored);
        assertThat(bytes).isEqualTo(writeSnapshot(original));
        restored =
            SessionTable.restoreSnapshot(
                new DataInputStream(new ByteArrayInputStream(bytes)), limits);
        assertThat(writeSnapshot(restored)).isEqualTo(bytes);
      }
    }

    List<Snapshot> before = original.captureSnapshot().getParts();
    original.applyCommand(
        5001,
        new Payload.ClientCommand(new ClientId(5000, 0), 1, 0, new byte[0]),
        () -> new byte[0]);
    // Only the header, the new session's page and the evicted one's page may change.
    assertThat(original.captureSnapshot().getParts())
        .hasSize(6)
        .filteredOn(part -> !before.contains(part))
        .hasSizeBetween(2, 3);
  }

  private static byte[] writeSnapshot(SessionTable sessions) throws IOException {
    return writeSnapshot(sessions.captureSnapshot());
  }

  private static byte[] writeSnapshot(Snapshot snapshot) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }
}
