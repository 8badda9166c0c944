package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.statemachine.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordTableTest {
  @ParameterizedTest
  @CsvSource({"HOLD_PAGE, 30", "ORDER_PAGE, 30", "HOLD_PAGE, 6000", "ORDER_PAGE, 6000"})
  void recordsMatchASortedMapAndPagesKeepLittleUnusedHeap(SnapshotPart kind, int maxLength) {
    Random random = new Random(maxLength);
    RecordTable table = new RecordTable(kind);
    NavigableMap<Long, byte[]> expected = new TreeMap<>(ReservationId::compareIds);
    for (long index = 1; index <= 20_000; index++) {
      byte[] content = new byte[random.nextInt(random.nextInt(8) == 0 ? maxLength : 30)];
      random.nextBytes(content);
      byte[] record = new ByteWriter().writeBytes(content).toByteArray();
      Long oldId = expected.ceilingKey(random.nextBoolean() ? 0 : random.nextLong(index));
      // The table grows and shrinks in turn.
      if (oldId == null || random.nextInt(10) < (index % 4000 < 2000 ? 6 : 2)) {
        long id = ReservationId.createId(index, random.nextInt(200) == 0 ? 3 : 0);
        table.appendRecord(id, record);
        expected.put(id, content);
      } else if (random.nextInt(4) == 0) {
        table.replaceRecord(oldId, record);
        expected.put(oldId, content);
      } else {
        table.removeRecord(oldId);
        expected.remove(oldId);
        assertThat(table.seekRecord(oldId, new ByteReader())).isFalse();
        if (random.nextInt(20) == 0) {
          table.reinsertRecord(oldId, record);
          expected.put(oldId, content);
        }
      }
      if (index % 100 == 0) {
        checkTable(table, expected);
      }
    }
  }

  private static void checkTable(RecordTable table, NavigableMap<Long, byte[]> expected) {
    assertThat(table.getRecordCount()).isEqualTo(expected.size());
    ByteReader reader = new ByteReader();
    long maxHeapBytes = 0;
    for (Map.Entry<Long, byte[]> record : expected.entrySet()) {
      assertThat(table.seekRecord(record.getKey(), reader)).isTrue();
      assertThat(Arrays.equals(reader.readBytes(), record.getValue())).isTrue();
      maxHeapBytes += 4 * (record.getValue().length + 8) + 100;
    }
    List<Snapshot> pages = new ArrayList<>();
    table.capturePages(pages);
    assertThat(pages.stream().mapToLong(page -> ((RecordPage) page).getHeapBytes() - 256).sum())
        .isLessThanOrEqualTo(maxHeapBytes);
  }

  @Test
  void sparsePagesMergeWithoutChangingRecordsOrCapturedPages() {
    RecordTable table = new RecordTable(SnapshotPart.ORDER_PAGE);
    List<Long> ids = new ArrayList<>(LongStream.rangeClosed(1, 12_800).boxed().toList());
    ids.forEach(id -> table.appendRecord(id, new ByteWriter().writeNumber(7 * id).toByteArray()));
    List<Snapshot> captured = new ArrayList<>();
    table.capturePages(captured);
    Snapshot snapshot = Snapshot.concatenateParts(() -> captured);
    byte[] expectedSnapshot = InventoryDriver.writeSnapshot(snapshot);

    Collections.shuffle(ids, new Random(1));
    ids.stream().filter(id -> id % 128 != 0).forEach(table::removeRecord);

    List<Long> keptIds = new ArrayList<>();
    table.visitRecords(
        (id, reader) -> {
          assertThat(reader.readNumber()).isEqualTo(7 * id);
          assertThat(table.seekRecord(id, new ByteReader())).isTrue();
          keptIds.add(id);
        });
    assertThat(keptIds).isEqualTo(ids.stream().filter(id -> id % 128 == 0).sorted().toList());
    List<Snapshot> pages = new ArrayList<>();
    table.capturePages(pages);
    assertThat(pages).hasSizeLessThanOrEqualTo(14);
    assertThat(InventoryDriver.writeSnapshot(snapshot)).isEqualTo(expectedSnapshot);
  }
}
