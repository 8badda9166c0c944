package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.support.Limits;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.SaleTimes;
import io.sunlog.inventory.SeatPlan;
import io.sunlog.inventory.Section;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A state whose indexes cannot fit in the heap refuses the start. */
class IndexTooLargeTest {
  @Test
  void startNamesTheNeededHeapAndChangesNothing() throws IOException {
    PagedExecution execution = new PagedExecution(Long.MAX_VALUE);
    for (int first = 0; first < 5000; first += 100) {
      execution.applyCommands(
          IntStream.range(first, first + 100).mapToObj(IndexTooLargeTest::createEvent).toList());
    }
    execution.saveSnapshot();
    MemoryFileSystem disk = execution.disk.copy();
    Map<String, ByteBuffer> files = readFiles(disk);

    assertThatThrownBy(() -> openStorage(disk, 4 << 20))
        .hasMessageContaining(
            "the state's indexes have 2 MiB, which do not fit in a heap of 4 MiB; use -Xmx64m");

    assertThat(readFiles(disk)).isEqualTo(files);
    assertThat(openStorage(disk, 64 << 20).recovered.snapshot()).isNotNull();
  }

  private static Command createEvent(int number) {
    return new Command.CreateEvent(
        "%0128d".formatted(number),
        new SeatPlan(List.of(new Section("a", 1, 0)), List.of()),
        0,
        true,
        new SaleTimes(SaleTimes.NO_TIME, 1000, ""));
  }

  private static StorageFixture openStorage(MemoryFileSystem disk, long heapBytes)
      throws IOException {
    return new StorageFixture(
        disk,
        StorageFixture.createOptions(4096),
        new StateLoader(new InventoryFactory(), Limits.DEFAULT.withHeapBytes(heapBytes)));
  }

  private static Map<String, ByteBuffer> readFiles(MemoryFileSystem disk) throws IOException {
    Map<String, ByteBuffer> files = new HashMap<>();
    for (String name : disk.listFiles()) {
      ByteBuffer content = ByteBuffer.allocate(disk.getFileSize(name));
      disk.openFile(name).read(content, 0);
      files.put(name, content.flip());
    }
    return files;
  }
}
