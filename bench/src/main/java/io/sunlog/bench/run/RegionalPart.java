package io.sunlog.bench.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.sunlog.bench.monitor.ClockOffset;
import io.sunlog.bench.monitor.ClusterState;
import io.sunlog.bench.monitor.Timeline;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.statistics.Latency;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The content of {@code part.json}: what one region's load process measured.
 *
 * @param workloadText the content of the workload file
 * @param statistics the region's encoded statistics
 * @param changes timed from the start; complete only in the part of the workload's first region
 */
record RegionalPart(
    int version,
    String region,
    List<String> clusterRegions,
    String workloadText,
    Report.Parameters parameters,
    boolean hasChangeFeed,
    List<ClockOffset> clockOffsets,
    Latency generatorLateness,
    ClusterState initialState,
    List<Timeline.Change> changes,
    List<String> errors,
    byte[] statistics) {
  static final int VERSION = 1;
  static final String FILE_NAME = "part.json";

  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static RegionalPart readFile(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(file + " does not exist; expected the --out of a run with --region");
    }
    RegionalPart part = MAPPER.readValue(file.toFile(), RegionalPart.class);
    if (part.version != VERSION) {
      throw new IOException(file + " has version " + part.version + ", expected " + VERSION);
    }
    return part;
  }

  void writeFile(Path directory) throws IOException {
    MAPPER.writeValue(directory.resolve(FILE_NAME).toFile(), this);
  }
}
