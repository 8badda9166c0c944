package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.statemachine.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordTableTest {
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
