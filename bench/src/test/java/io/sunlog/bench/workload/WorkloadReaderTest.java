package io.sunlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.sunlog.bench.cluster.FaultParameter;
import io.sunlog.bench.workload.Fault.Action;
import io.sunlog.bench.workload.Fault.Trigger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadReaderTest {
  private static final String VALID =
      """
      seed: 1
      clients: 10
      events: [{name: tour, region: east, count: 2, seats: 1500}]
      catalog: {events_per_region: 3, seats: 200}
      phases:
        - name: first
          duration_s: 10
          ramp_s: 0
          rate: 100
          read_fraction: 0.5
          regions: {east: 0.7, west: 0.3}
          sale: tour
          sale_share: {hot: 0.9, other: 0.3}
          reads: {seat: 1}
          writes: {hold: 1}
        - name: second
          sale: null
        - name: third
      faults:
        - {at_s: 5, action: kill, targets: [leader], duration_s: 2}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "follow-the-sun, 4, 560, 0",
    "browse-then-buy, 4, 160, 0",
    "oscillation, 60, 300, 0",
    "failover-at-opening, 10, 200, 9",
    "failover-at-handoff, 10, 200, 9",
    "two-sales, 1, 90, 0",
    "faults-at-peak, 2, 220, 8",
    "faults-at-resize, 6, 240, 5",
    "failover, 3, 255, 12",
    "surge, 4, 105, 0",
    "wipes-under-cap, 1, 90, 3"
  })
  void readsSampleWorkload(String name, int phaseCount, long seconds, int faultCount)
      throws IOException {
    Workload workload = readSample(name);
    Schedule schedule = Schedule.create(workload);
    assertThat(schedule.phases()).hasSize(phaseCount);
    assertThat(schedule.getEndNanos()).isEqualTo(seconds * Schedule.NANOS_PER_SECOND);
    assertThat(workload.faults()).hasSize(faultCount);
    assertThat(workload.orders()).isEqualTo(new Workload.OrderSettings(30, 4, 0.5, 0));
  }

  @Test
  void inheritsOmittedKeysFromPreviousPhase() throws IOException {
    List<Phase> phases = readSample("follow-the-sun").phases();
    Phase last = phases.getLast();
    assertThat(phases.getFirst().sales()).isEmpty();
    assertThat(last.sales()).containsExactly("virginia-sale");
    assertThat(last.rate()).isEqualTo(40_000);
    assertThat(last.rampSeconds()).isEqualTo(2);
    assertThat(last.mix()).isEqualTo(phases.getFirst().mix());
  }

  @Test
  void endsSaleOnNull() throws IOException {
    assertThat(readText(VALID).phases())
        .map(Phase::sales)
        .containsExactly(List.of("tour"), List.of(), List.of());
  }

  @Test
  void readsFileWithByteOrderMarkAndCrlf() throws IOException {
    assertThat(readText("\uFEFF" + VALID.replace("\n", "\r\n"))).isEqualTo(readText(VALID));
  }

  @Test
  void readsFaultParameters() throws IOException {
    List<Fault> faults = readSample("faults-at-peak").faults();
    assertThat(faults.get(3))
        .isEqualTo(
            new Fault(
                90,
                Trigger.HANDOFF,
                Action.KILL,
                List.of("handoff_target"),
                List.of(),
                15,
                false,
                Map.of(),
                0));
    assertThat(faults.get(4).oneWay()).isTrue();
    assertThat(faults.get(6).ageSeconds()).isEqualTo(10);
    assertThat(
            readSample("faults-at-resize").faults().getLast().getParameter(FaultParameter.EXTRA_MS))
        .isEqualTo(800);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rate: 100|rte: 100|:9: phases[0].rte: unknown key",
        "rate: 100|rate: fast|phases[0].rate: expected a number",
        "rate: 100|zipf: 1|phases[0]: the key rate is missing",
        "west: 0.3|west: 0.1|phases[0].regions: the shares sum to 0.800",
        "sale: tour|sale: tuor|unknown event group 'tuor'",
        "ramp_s: 0|ramp_s: 11|ramp_s 11.0 exceeds duration_s 10.0",
        "seat: 1|hold: 1|phases[0].reads.hold: unknown key",
        "action: kill|action: crash|faults[0].action: expected one of kill",
        "action: kill|action: cut|the key peers is missing",
        "action: kill|action: kill, age_s: 1|faults[0].age_s: unknown key",
        "action: kill|action: cap, mbit_s: 0|faults[0].mbit_s: expected a number from 1",
        "action: kill|action: throttle, stall_ms: 20|the key run_ms is missing",
        "action: kill|action: slow_disk|the key extra_ms is missing",
        "at_s: 5|at_s: 30|not before the end of the phases",
        "clients: 10|clients: 0|clients: expected an integer from 1",
      })
  void namesInvalidField(String original, String replacement, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(VALID.replace(original, replacement)))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void scalesTimesAndRates() throws IOException {
    Workload scaled = readSample("faults-at-peak").applyScales(0.5, 0.25);
    assertThat(scaled.phases().getFirst().durationSeconds()).isEqualTo(45);
    assertThat(scaled.phases().getFirst().rate()).isEqualTo(10_000);
    assertThat(scaled.faults().get(6))
        .extracting(Fault::atSeconds, Fault::ageSeconds, Fault::durationSeconds)
        .containsExactly(89.0, 5.0, 1.0);
  }

  @Test
  void rampsFromPreviousPhaseAcrossRepetitions() throws IOException {
    List<ScheduledPhase> phases = Schedule.create(readSample("browse-then-buy")).phases();
    assertThat(phases.get(0).getRegionRate("tokyo", 0)).isCloseTo(6000, within(1e-6));
    long midRamp = Schedule.toNanos(81);
    assertThat(phases.get(2).repetition()).isEqualTo(2);
    assertThat(phases.get(2).getRegionRate("tokyo", midRamp))
        .isCloseTo(35_000 * 0.52, within(1e-6));
    assertThat(phases.get(2).getReadFraction(midRamp)).isCloseTo(0.845, within(1e-9));
    assertThat(phases.get(2).getReadFraction(Schedule.toNanos(82))).isEqualTo(0.99);
  }

  @Test
  void announcesEachSaleForItsOpening() throws IOException {
    long second = Schedule.NANOS_PER_SECOND;
    assertThat(Announcement.listAnnouncements(readSample("announced-sales")))
        .containsExactly(
            new Announcement("tokyo", 20 * second),
            new Announcement("frankfurt", 200 * second),
            new Announcement("virginia", 380 * second));
    assertThat(Announcement.listAnnouncements(readSample("follow-the-sun"))).isEmpty();
  }

  @Test
  void mapsMissingRegionsInOrder() throws IOException {
    Workload workload = readSample("faults-at-peak");
    RegionMapping mapping =
        RegionMapping.create(
            workload.getRegions(),
            List.of("tokyo", "singapore", "frankfurt", "virginia", "oregon"));
    Workload mapped = mapping.applyTo(workload);
    assertThat(mapping.renamedRegions())
        .isEqualTo(Map.of("seoul", "singapore", "london", "oregon"));
    assertThat(mapped.faults().get(2).targets()).containsExactly("singapore-1");
    assertThat(mapped.faults().get(5).targets()).containsExactly("frankfurt", "oregon-1");
  }

  @Test
  void mergesSharesWhenClusterHasFewerRegions() throws IOException {
    Workload workload = readText(VALID);
    Workload mapped =
        RegionMapping.create(workload.getRegions(), List.of("only")).applyTo(workload);
    assertThat(mapped.getRegions()).containsExactly("only");
    assertThat(mapped.phases().getFirst().getRegionShare("only")).isCloseTo(1, within(1e-9));
  }

  private static Workload readSample(String name) throws IOException {
    return WorkloadReader.readFile(Path.of("../workloads", name + ".yaml"));
  }

  private Workload readText(String text) throws IOException {
    return WorkloadReader.readFile(Files.writeString(directory.resolve("workload.yaml"), text));
  }
}
