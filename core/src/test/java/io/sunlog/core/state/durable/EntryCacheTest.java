package io.sunlog.core.state.durable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class EntryCacheTest {
  private final EntryCache cache = new EntryCache(100);

  @Test
  void agreesWithAListOfEntries() {
    SplittableRandom random = new SplittableRandom(1);
    List<LogEntry> expected = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      expected.add(addEntry(random.nextBoolean() ? 1 : random.nextInt(1, 20)));
      int ordinal = random.nextInt(expected.size());
      LogEntry entry = expected.get(ordinal);
      long index = random.nextLong(entry.getFirstIndex(), entry.getLastIndex() + 1);
      List<LogEntry> tail = expected.subList(ordinal, expected.size());

      assertThat(cache.getFirstIndex()).isEqualTo(expected.getFirst().getFirstIndex());
      assertThat(cache.getEntry(index)).isSameAs(entry);
      assertThat(cache.findEntryStart(index)).isEqualTo(entry.getFirstIndex());
      assertThat(cache.getEntries(entry.getFirstIndex(), Long.MAX_VALUE, Long.MAX_VALUE))
          .isEqualTo(tail);
      assertThat(cache.getBytesAfter(index - 1))
          .isEqualTo(tail.stream().mapToLong(later -> later.getEncoded().length).sum());

      if (random.nextInt(100) == 0) {
        cache.removeFrom(entry.getFirstIndex());
        tail.clear();
      } else if (random.nextBoolean()) {
        cache.removeFirst();
        expected.removeFirst();
      }
    }
  }

  @Test
  void entryIsNeverDivided() {
    addEntry(3);

    assertThatIllegalStateException().isThrownBy(() -> cache.removeFrom(102));
    assertThatIllegalStateException().isThrownBy(() -> cache.getEntries(103, 103, 1));
  }

  private LogEntry addEntry(int commandCount) {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (int ordinal = 0; ordinal < commandCount; ordinal++) {
      builder.addCommand(new Payload.ScheduledCommand(new byte[ordinal]), 0);
    }
    LogEntry entry =
        LogEntry.create(cache.getLastIndex() + 1, 1, 0, builder.build(BatchOrigin.NONE), null);
    cache.addEntry(entry);
    return entry;
  }
}
