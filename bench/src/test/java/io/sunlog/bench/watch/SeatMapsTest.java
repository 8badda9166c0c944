package io.sunlog.bench.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;

class SeatMapsTest {
  private static final String SNAPSHOT =
      "event: snapshot\nid: 5-ab\ndata: {\"index\":5,\"states\":\"%s\"}\n\n";
  private static final String CHANGE =
      "event: change\nid: 6-ab\ndata: {\"index\":6,\"seats\":[1],\"state\":\"sold\"}\n\n";

  private final SeatMaps maps = new SeatMaps();

  @Test
  void sharesAResultOnlyBetweenWatchersWithTheSameMap() throws IOException {
    SeatMaps.MapState first = applyEvents(SNAPSHOT.formatted("ff"), CHANGE);
    SeatMaps.MapState second = applyEvents("retry: 7\n" + SNAPSHOT.formatted("ff"), CHANGE);
    SeatMaps.MapState diverged = applyEvents(SNAPSHOT.formatted("hf"), CHANGE);

    assertThat(first).isEqualTo(new SeatMaps.MapState("fs", 6, "6-ab")).isSameAs(second);
    assertThat(diverged.states()).isEqualTo("hs");
  }

  @Test
  void delayRunsFromTheOldestChangeOfAnUpdate() {
    ChangeTimes times = new ChangeTimes("gala");
    times.recordEntry(createHold(4, "gala", Outcome.OUTCOME_OK));
    times.recordEntry(createHold(5, "other", Outcome.OUTCOME_OK));
    times.recordEntry(createHold(6, "gala", Outcome.OUTCOME_REJECTED));
    times.recordEntry(createHold(7, "gala", Outcome.OUTCOME_OK));
    times.recordEntry(createHold(8, "gala", Outcome.OUTCOME_OK));

    assertThat(times.findDelayMillis(new WatchProtocol.Receipt(4, 8, 1000))).hasValue(300);
    assertThat(times.findDelayMillis(new WatchProtocol.Receipt(4, 6, 1000))).isEmpty();
  }

  private SeatMaps.MapState applyEvents(String... chunks) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    SeatMaps.MapState map = SeatMaps.EMPTY;
    for (String chunk : chunks) {
      output.reset();
      try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true)) {
        OutputStream block = new DeflaterOutputStream(output, deflater, /* syncFlush= */ true);
        block.write(chunk.getBytes(UTF_8));
        block.flush();
      }
      map = maps.applyChunk(map, output.toByteArray(), false).map();
    }
    return map;
  }

  private static LogEntry createHold(long index, String eventId, Outcome outcome) {
    LogEntry.Builder entry = LogEntry.newBuilder().setIndex(index).setWallTimeMs(100 * index);
    entry.getWriteBuilder().getRequestBuilder().getCreateHoldBuilder().setEventId(eventId);
    entry.getWriteBuilder().getResultBuilder().setOutcome(outcome);
    return entry.build();
  }
}
