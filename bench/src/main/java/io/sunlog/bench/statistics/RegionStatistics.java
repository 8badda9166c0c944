package io.sunlog.bench.statistics;

import io.sunlog.bench.workload.Schedule;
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
}
