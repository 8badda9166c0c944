package io.sunlog.bench.watch;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.sunlog.bench.statistics.Latency;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The content of {@code watchers.json}, with names in snake case.
 *
 * @param matching the watchers that ended with the cluster's map
 * @param changes the entries that changed the event's seats
 * @param delay for each update of each watcher, the time since the leader appended its oldest
 *     change
 * @param snapshots those that took the place of changes
 */
public record WatcherReport(
    String eventId,
    int watchers,
    int matching,
    int changes,
    Latency delay,
    long reconnections,
    long snapshots,
    long bytesPerWatcher) {
  public void writeFile(Path file) throws IOException {
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writerWithDefaultPrettyPrinter()
        .writeValue(file.toFile(), this);
  }

  public String formatText() {
    return String.format(
        Locale.ROOT,
        "%,d of %,d watchers of %s ended with the cluster's map after %,d changes; delay p50 %.0f,"
            + " p99 %.0f, max %.0f ms; %,d reconnections",
        matching,
        watchers,
        eventId,
        changes,
        delay.p50Ms(),
        delay.p99Ms(),
        delay.maxMs(),
        reconnections);
  }
}
