package io.sunlog.bench.statistics;

import io.sunlog.bench.workload.Schedule;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * Everything measured for the clients of one region.
 *
 * @param phases the statistics by index in the schedule
 */
public record RegionStatistics(String region, List<PhaseStatistics> phases, WriteGaps writeGaps) {

  public static RegionStatistics create(String region, Schedule schedule) {
    return new RegionStatistics(
        region, schedule.phases().stream().map(PhaseStatistics::new).toList(), new WriteGaps());
  }

  /** Reads the result of {@link #encodeStatistics} for the same schedule. */
  public static RegionStatistics decodeStatistics(String region, Schedule schedule, byte[] encoded)
      throws IOException {
    RegionStatistics statistics = create(region, schedule);
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(encoded));
    for (PhaseStatistics phase : statistics.phases) {
      phase.readFrom(input);
    }
    statistics.writeGaps.readFrom(input);
    return statistics;
  }

  /** The file that holds the result must carry a version. */
  public byte[] encodeStatistics() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    for (PhaseStatistics phase : phases) {
      phase.writeTo(output);
    }
    writeGaps.writeTo(output);
    return bytes.toByteArray();
  }
}
