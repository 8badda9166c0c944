package io.sunlog.bench.report;

import io.sunlog.bench.fault.FaultRecord;
import io.sunlog.bench.monitor.Timeline;
import io.sunlog.bench.relay.RelayStatistics;
import io.sunlog.bench.statistics.Latency;
import io.sunlog.bench.statistics.RegionStatistics;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The raw results of a run.
 *
 * @param clockStartNanoTime the {@link System#nanoTime} value at which the first phase started
 * @param relayLateness null if the cluster is not local
 * @param serverCpuTime null if the cluster is not local
 * @param bytesBetweenRegions null if the cluster is not local
 * @param errors failures outside the history, such as a replica that did not catch up
 * @param clockOffset the largest difference between the clocks of the load processes
 */
public record Measurements(
    long clockStartNanoTime,
    List<RegionStatistics> regions,
    Timeline timeline,
    List<FaultRecord> faults,
    Latency generatorLateness,
    RelayStatistics.@Nullable Lateness relayLateness,
    @Nullable Duration serverCpuTime,
    @Nullable Long bytesBetweenRegions,
    List<String> errors,
    Duration clockOffset) {}
