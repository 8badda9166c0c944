package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.FeedRecordBuilder;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SeatSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** The feed records of a sale: batches of holds, mostly on 24 events and the rest on 1,000. */
public final class SaleFeed {
  /** Only the write at each multiple of {@link #RARE_EVENT_INTERVAL} is on this event. */
  public static final String RARE_EVENT = "recital";

  public static final int RARE_EVENT_INTERVAL = 4001;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] clientBits;
  private final int[] sequences;
  private final List<FeedRecord> records = new ArrayList<>();
  private final List<AppliedEntry> entries = new ArrayList<>();
  private final List<String> eventIds = new ArrayList<>();

  /** Creates at least {@code minIndexCount} indexes, from 1. */
  public SaleFeed(int minIndexCount, int clientCount) {
    clientBits = random.longs(clientCount).toArray();
    sequences = new int[clientCount];
    while (entries.size() < minIndexCount) {
      FeedRecord record = records.size() % 50 == 7 ? createNoOp() : createBatch();
      records.add(record);
      entries.addAll(record.expandCommands());
    }
  }

  public List<FeedRecord> getRecords() {
    return records;
  }

  public long getLastIndex() {
    return entries.size();
  }

  public List<Long> listIndexes(String eventId) {
    List<Long> indexes = new ArrayList<>();
    for (int slot = 0; slot < eventIds.size(); slot++) {
      if (eventIds.get(slot).equals(eventId)) {
        indexes.add(slot + 1L);
      }
    }
    return indexes;
  }

  /** Checks that each of {@code actualEntries} equals the one at its index. */
  public void checkEntries(List<AppliedEntry> actualEntries) {
    for (AppliedEntry actual : actualEntries) {
      AppliedEntry expected = entries.get((int) actual.entry().getIndex() - 1);
      if (!actual.entry().equals(expected.entry())
          || actual.disposition() != expected.disposition()
          || !Arrays.equals(actual.result(), expected.result())) {
        assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
      }
    }
  }

  private FeedRecord createNoOp() {
    eventIds.add("");
    LogEntry entry =
        LogEntry.create(entries.size() + 1, 1, entries.size() / 8, new Payload.NoOp(0));
    return FeedRecord.of(new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]));
  }

  private FeedRecord createBatch() {
    long firstIndex = entries.size() + 1L;
    CommandBatchBuilder batch = new CommandBatchBuilder();
    FeedRecordBuilder results = new FeedRecordBuilder();
    int commandCount = random.nextBoolean() ? 1 : random.nextInt(1, 16);
    for (long index = firstIndex; index < firstIndex + commandCount; index++) {
      String eventId = drawEventId(index);
      eventIds.add(eventId);
      int client = random.nextInt(clientBits.length);
      int[] seats = {random.nextInt(60_000)};
      Command hold =
          new Command.CreateHold(eventId, "buyer-" + client, new SeatSelection.Named(seats), 30);
      int sequence = ++sequences[client];
      batch.addCommand(
          new Payload.ClientCommand(
              new ClientId(3, clientBits[client]),
              sequence,
              sequence,
              CommandCodec.encodeCommand(hold)),
          new SplittableRandom(eventId.hashCode()).nextLong());
      results.addResult(
          AppliedEntry.Disposition.EXECUTED,
          ResultCodec.encodeResult(new Result.Held(index, seats, 30)));
    }
    int gateway = random.nextInt(9);
    BatchOrigin origin =
        new BatchOrigin(gateway, new SplittableRandom(gateway).nextLong(), records.size());
    IntentId intent = gateway < 2 ? new IntentId(new LogPosition(1, 5), firstIndex + 16) : null;
    long logTimeMillis = firstIndex / 8;
    return results.build(
        LogEntry.create(firstIndex, 1, logTimeMillis, batch.build(origin), intent)
            .withWallTime(1_800_000_000_000L + logTimeMillis));
  }

  private String drawEventId(long index) {
    if (index % RARE_EVENT_INTERVAL == 0) {
      return RARE_EVENT;
    }
    return random.nextInt(5) > 0
        ? "summer-festival.tokyo-" + random.nextInt(24)
        : "theatre-season.london-" + random.nextInt(1000);
  }
}
