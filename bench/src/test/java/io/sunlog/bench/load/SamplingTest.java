package io.sunlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sunlog.api.v1.Request;
import io.sunlog.bench.load.ReservationPool.Reservation;
import io.sunlog.bench.workload.OperationType;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import io.sunlog.bench.workload.Workload;
import io.sunlog.bench.workload.WorkloadReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SamplingTest {
  private static final int SAMPLE_COUNT = 200_000;

  private final SplittableRandom random = new SplittableRandom(7);

  @Test
  void followsRampWithPoissonArrivals() throws IOException {
    ScheduledPhase phase =
        Schedule.create(readSample("follow-the-sun").applyScales(1, 0.5)).phases().get(2);
    ArrivalProcess arrivals = new ArrivalProcess(phase, "frankfurt", _ -> 0.5, random);
    int[] countBySecond = new int[180];
    long longIntervalCount = 0;
    long previousNanos = phase.startNanos();
    for (long time = arrivals.drawArrivalNanos();
        time != ArrivalProcess.END;
        time = arrivals.drawArrivalNanos()) {
      countBySecond[(int) ((time - phase.startNanos()) / Schedule.NANOS_PER_SECOND)]++;
      longIntervalCount += time - previousNanos > 125_000 ? 1 : 0;
      previousNanos = time;
    }
    // The rate rises from 500 to 8,000 a second in 2 s; 1/e of the intervals exceed their mean.
    assertThat(countBySecond[0]).isCloseTo(2375, withinPercentage(6));
    assertThat(countBySecond[1]).isCloseTo(6125, withinPercentage(4));
    assertThat(countBySecond[179]).isCloseTo(8000, withinPercentage(4));
    assertThat(longIntervalCount / (179 * 8000.0)).isCloseTo(1 / Math.E, within(0.005));
  }

  @Test
  void movesOnlyTheBusiestRegionsArrivalsIntoBursts() throws IOException {
    ScheduledPhase phase = Schedule.create(readSample("bursts")).phases().getLast();
    // Virginia has 25 s at 32,000 a second less the ramp; Tokyo 30% of 25 s at 2,000 a second.
    for (var expected : Map.of("virginia", 770_000, "tokyo", 15_000).entrySet()) {
      ArrivalProcess arrivals = new ArrivalProcess(phase, expected.getKey(), _ -> 1, random);
      int countInBursts = 0;
      for (long time = arrivals.drawArrivalNanos();
          time != ArrivalProcess.END;
          time = arrivals.drawArrivalNanos()) {
        countInBursts += (time - phase.startNanos()) % 5_000_000_000L < 1_500_000_000 ? 1 : 0;
      }
      assertThat(countInBursts).isCloseTo(expected.getValue(), withinPercentage(3));
    }
  }

  @Test
  void tourLimitsOnlyItsSaleAndListsTheOrdersOfTheGivenBuyer() throws IOException {
    Workload workload = readSample("tour");
    List<EventSet> sets = EventSet.createAll(workload, "");
    OperationSampler sampler = new OperationSampler(workload.phases().getFirst(), "tokyo", sets);

    Request request =
        new RequestFactory(workload.orders(), sets)
            .createRequest(
                Request.newBuilder(),
                OperationType.BUYER_ORDERS,
                sets.getFirst(),
                sampler,
                "ana",
                0,
                random);

    assertThat(sets).map(EventSet::maxSeatsPerBuyer).containsExactly(8, 0, 0, 0, 0, 0);
    assertThat(request.getListBuyerOrders().getBuyer()).isEqualTo("ana");
    assertThat(measureShares(() -> sampler.drawType(1, random)).get(OperationType.BUYER_ORDERS))
        .isCloseTo(0.001, within(0.0003));
  }

  @Test
  void producesNoArrivalInRegionWithoutShare() throws IOException {
    ScheduledPhase phase = Schedule.create(readSample("follow-the-sun")).phases().get(1);
    assertThat(new ArrivalProcess(phase, "absent", _ -> 1, random).drawArrivalNanos())
        .isEqualTo(ArrivalProcess.END);
  }

  @Test
  void usesAsFewGeneratorsAsTheRateNeedsAndEveryShardEqually() {
    List<ShardRotation> rotations =
        IntStream.range(0, 4).mapToObj(index -> new ShardRotation(index, 4, 400)).toList();

    assertThat(rotations).map(each -> each.getFraction(20)).containsExactly(1.0, 0.0, 0.0, 0.0);
    assertThat(rotations).map(each -> each.getFraction(101)).containsExactly(0.5, 0.5, 0.0, 0.0);
    assertThat(rotations).map(each -> each.getFraction(900)).containsOnly(0.25);
    assertThat(rotations).map(each -> each.getShardIndex(123_456_789)).doesNotHaveDuplicates();
    assertThat(measureShares(() -> rotations.getFirst().getShardIndex(random.nextLong(1L << 40))))
        .hasSize(4)
        .allSatisfy((_, share) -> assertThat(share).isCloseTo(0.25, within(0.005)));
  }

  @Test
  void sendsHomeRegionToItsOwnSale() throws IOException {
    OperationSampler sampler = createSampler("tokyo");
    Map<String, Double> shares =
        measureShares(() -> sampler.drawEventSet(random).eventIds().getFirst());
    assertThat(shares.get("tokyo-sale-0")).isCloseTo(0.9, within(0.005));
    assertThat(shares).doesNotContainKey("frankfurt-sale-0");
    assertThat(shares.get("catalog.tokyo-0")).isCloseTo(0.09, within(0.003));
    assertThat(shares.get("catalog.seoul-0")).isCloseTo(0.0025, within(0.0005));
  }

  @Test
  void splitsOtherRegionOverOpenSales() throws IOException {
    OperationSampler sampler = createSampler("london");
    Map<String, Double> shares =
        measureShares(() -> sampler.drawEventSet(random).eventIds().getFirst());
    assertThat(shares.get("tokyo-sale-0")).isCloseTo(0.15, within(0.005));
    assertThat(shares.get("frankfurt-sale-0")).isCloseTo(0.15, within(0.005));
    assertThat(shares.get("catalog.london-0")).isCloseTo(0.63, within(0.005));
    assertThat(measureShares(() -> sampler.isHomeSale(sampler.drawEventSet(random))))
        .containsOnlyKeys(false);
  }

  @Test
  void drawsOperationTypesByShare() throws IOException {
    OperationSampler sampler = createSampler("tokyo");
    Map<OperationType, Double> shares = measureShares(() -> sampler.drawType(0.8, random));
    assertThat(shares.get(OperationType.SEAT)).isCloseTo(0.48, within(0.005));
    assertThat(shares.get(OperationType.SUMMARY)).isCloseTo(0.04, within(0.003));
    assertThat(shares.get(OperationType.PURCHASE)).isCloseTo(0.07, within(0.003));
  }

  @Test
  void skewsByZipfExponent() {
    DiscreteDistribution zipf = DiscreteDistribution.createZipf(3, 1);
    Map<Integer, Double> shares = measureShares(() -> zipf.drawIndex(random));
    assertThat(shares.get(0)).isCloseTo(6 / 11.0, within(0.005));
    assertThat(shares.get(2)).isCloseTo(2 / 11.0, within(0.005));
  }

  @Test
  void skipsEvictedAndStaleReservations() {
    ReservationPool pool = new ReservationPool(2);
    pool.addReservation(new Reservation("event", "evicted", "buyer", 100));
    pool.addReservation(new Reservation("event", "stale", "buyer", 10));
    pool.addReservation(new Reservation("event", "valid", "buyer", 100));
    assertThat(pool.takeReservation(50).id()).isEqualTo("valid");
    assertThat(pool.takeReservation(50)).isNull();
  }

  private static OperationSampler createSampler(String region) throws IOException {
    Workload workload = readSample("two-sales");
    return new OperationSampler(
        workload.phases().getFirst(), region, EventSet.createAll(workload, ""));
  }

  private static Workload readSample(String name) throws IOException {
    return WorkloadReader.readFile(Path.of("../workloads", name + ".yaml"));
  }

  private static <T> Map<T, Double> measureShares(Supplier<T> source) {
    Map<T, Double> shares = new HashMap<>();
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      shares.merge(source.get(), 1.0 / SAMPLE_COUNT, Double::sum);
    }
    return shares;
  }
}
