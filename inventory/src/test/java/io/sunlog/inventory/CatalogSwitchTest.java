package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StoredBytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What other threads may do while the snapshot's thread switches to a new catalog. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CatalogSwitchTest {
  private static final int EVENT_COUNT = 3;
  private static final int SEAT_COUNT = 20_000;

  private final InventoryDriver driver = new InventoryDriver().enableVersion(3);
  private final Pager pager = driver.machine.getPager().orElseThrow();

  /** One stored snapshot. */
  private static final class StoredFile {
    final byte[] bytes;
    Runnable lookupAction = () -> {};
    Runnable readAction = () -> {};
    volatile boolean deleted;

    StoredFile(PagedSnapshot snapshot) {
      bytes = InventoryDriver.writeSnapshot(snapshot);
    }

    Range getRange() {
      return new Range(this, 0, bytes.length, 0);
    }
  }

  /** The catalog has the slice of depth 1, from which each lookup takes a slice. */
  private record Range(StoredFile file, long offset, long length, int depth)
      implements StoredBytes {
    @Override
    public long getLength() {
      return length;
    }

    @Override
    public Range sliceRange(long sliceOffset, long sliceLength) {
      if (depth == 1) {
        file.lookupAction.run();
      }
      return new Range(file, offset + sliceOffset, sliceLength, depth + 1);
    }

    @Override
    public InputStream openStream() {
      file.readAction.run();
      if (!file.deleted) {
        return new ByteArrayInputStream(file.bytes, (int) offset, (int) length);
      }
      return new InputStream() {
        @Override
        public int read() throws IOException {
          return read(new byte[1], 0, 1);
        }

        @Override
        public int read(byte[] target, int targetOffset, int maxBytes) throws IOException {
          throw new IOException("the file has been deleted");
        }
      };
    }

    @Override
    public void setDamageListener(DamageListener listener) {}
  }

  @BeforeEach
  void createEvents() {
    pager.setResidentLimit(Long.MAX_VALUE);
    for (int number = 0; number < EVENT_COUNT; number++) {
      driver.applyCommand(
          new CreateEvent("e" + number, List.of(new Section("s", SEAT_COUNT, 0)), 0, true));
    }
  }

  @Test
  void commandsRunDuringEachLookupOfAResidentEvent() {
    PagedSnapshot snapshot = captureSnapshot();
    StoredFile file = new StoredFile(snapshot);
    AtomicInteger lookupCount = new AtomicInteger();
    // An event's first change after a capture takes the store's lock.
    file.lookupAction =
        () -> {
          String eventId = "e" + lookupCount.getAndIncrement();
          CompletableFuture.runAsync(() -> sellSeat(eventId))
              .orTimeout(20, TimeUnit.SECONDS)
              .join();
        };

    snapshot.markSaved(file.getRange());

    file.lookupAction = () -> {};
    assertThat(lookupCount).hasValue(EVENT_COUNT);
    evictAllEvents();
    for (int number = 0; number < EVENT_COUNT; number++) {
      assertThat(readFirstSeats("e" + number)).isEqualTo("sf");
    }
  }

  /** The load finds the new catalog, but parts that still refer to the previous file. */
  @Test
  void loadThatStartsDuringTheSwitchOutlastsThePreviousFile() throws Exception {
    PagedSnapshot first = captureSnapshot();
    StoredFile previousFile = new StoredFile(first);
    first.markSaved(previousFile.getRange());
    sellSeat("e0");
    PagedSnapshot second = captureSnapshot();
    StoredFile file = new StoredFile(second);
    sellSeat("e0");
    evictAllEvents();

    CompletableFuture<Void> readStart = new CompletableFuture<>();
    CompletableFuture<Void> deletion = new CompletableFuture<>();
    previousFile.readAction =
        () -> {
          readStart.complete(null);
          deletion.join();
        };
    FutureTask<Boolean> load =
        new FutureTask<>(
            () -> {
              pager.loadUnit("e0");
              return true;
            });
    file.lookupAction =
        () -> {
          Thread.ofPlatform().daemon().start(load);
          readStart.join();
        };
    second.markSaved(file.getRange());
    previousFile.deleted = true;
    deletion.complete(null);

    assertThat(readStart).isDone();
    assertThat(load.get()).isTrue();
    assertThat(pager.listDamagedUnits()).isEmpty();
    assertThat(readFirstSeats("e0")).isEqualTo("ss");
  }

  private PagedSnapshot captureSnapshot() {
    return (PagedSnapshot) driver.machine.captureSnapshot();
  }

  private void evictAllEvents() {
    pager.setResidentLimit(0);
    pager.evictUnits();
    pager.setResidentLimit(Long.MAX_VALUE);
  }

  private void sellSeat(String eventId) {
    int seat = readFirstSeats(eventId).indexOf('f');
    assertThat(
            driver.applyCommand(
                new CreateOrder(eventId, "ada", new SeatSelection.Named(new int[] {seat}), "")))
        .isNotInstanceOf(Result.Rejected.class);
  }

  private String readFirstSeats(String eventId) {
    var range = (Result.SeatRange) driver.executeQuery(new Query.GetSeatRange(eventId, 0, 2));
    return new String(range.states(), StandardCharsets.US_ASCII);
  }
}
