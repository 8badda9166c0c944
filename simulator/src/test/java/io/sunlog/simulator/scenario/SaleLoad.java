package io.sunlog.simulator.scenario;

import static java.time.Duration.ofNanos;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Poisson arrivals with the mix of {@code workloads/two-sales.yaml}, on fewer events. */
final class SaleLoad {
  private static final int SALE_EVENT_COUNT = 3;
  private static final int CATALOG_EVENT_COUNT = 6;
  private static final int SEAT_COUNT = 5000;

  /** {@code homeSale} is whether it goes to the open sale of its own {@code region}. */
  record Operation(String region, boolean write, boolean homeSale, long startNanos, Call call) {
    long getEndNanos() {
      return startNanos + call.getLatency().toNanos();
    }
  }

  private final SimulatedCluster cluster;
  private final Membership membership;
  private final SplittableRandom random;
  private final List<String> regions;
  private final List<ClientSession> sessions;
  private final List<Operation> operations = new ArrayList<>();
  private Map<String, Double> shares = Map.of();
  private List<String> saleRegions = List.of();
  private int rate;
  private double basketShare;

  /** Separate, so that baskets change no other choice. */
  private final SplittableRandom basketRandom = new SplittableRandom(1);

  /** Creates each region's events. */
  SaleLoad(SimulatedCluster cluster, long seed) {
    this.cluster = cluster;
    membership = cluster.getMembership();
    random = new SplittableRandom(seed);
    regions = membership.members().stream().map(Membership.Member::region).distinct().toList();
    sessions =
        IntStream.range(0, membership.getReplicaCount()).mapToObj(cluster::awaitSession).toList();
    List<Call> creations = new ArrayList<>();
    for (String region : regions) {
      for (int number = 0; number < SALE_EVENT_COUNT + CATALOG_EVENT_COUNT; number++) {
        var creation = InventoryRequests.createEvent(region + "-" + number, SEAT_COUNT);
        creations.add(cluster.submitRequest(0, sessions.getFirst().assignSequence(creation)));
      }
    }
    creations.forEach(cluster::awaitCall);
  }

  /**
   * {@code saleShares} has each open sale's share of the load. The other regions split the rest.
   */
  void startPhase(int operationsPerSecond, Map<String, Double> saleShares) {
    double otherShare =
        (1 - saleShares.values().stream().mapToDouble(Double::doubleValue).sum())
            / (regions.size() - saleShares.size());
    shares = new TreeMap<>();
    regions.forEach(region -> shares.put(region, saleShares.getOrDefault(region, otherShare)));
    saleRegions = saleShares.keySet().stream().sorted().toList();
    boolean running = rate > 0;
    rate = operationsPerSecond;
    if (!running) {
      submitOperation();
    }
  }

  /** Makes {@code share} of the writes to sales buy their seat in all of that sale's events. */
  void setBasketShare(double share) {
    basketShare = share;
  }

  /** Returns the number of baskets that bought their seats. */
  long countCompletedBaskets() {
    return operations.stream()
        .map(Operation::call)
        .filter(call -> call.isOk() && call.getResponse().hasTransactionResult())
        .count();
  }

  /** Stops the arrivals, and runs until all that will have an outcome do. */
  void stopLoad() {
    rate = 0;
    cluster.runFor(Duration.ofSeconds(1));
  }

  List<Operation> listOperations(Predicate<Operation> condition) {
    return operations.stream().filter(condition).toList();
  }

  /** Returns the latency that {@code percent} of the matching operations do not exceed. */
  Duration computePercentile(int percent, Predicate<Operation> condition) {
    List<Duration> latencies =
        listOperations(condition).stream().map(each -> each.call().getLatency()).sorted().toList();
    return latencies.get((latencies.size() - 1) * percent / 100);
  }

  /** Returns the longest time in which none of the matching operations succeeded. */
  Duration computeLongestGap(Predicate<Operation> condition) {
    long[] endNanos =
        listOperations(condition.and(operation -> operation.call().isOk())).stream()
            .mapToLong(Operation::getEndNanos)
            .sorted()
            .toArray();
    return ofNanos(
        IntStream.range(1, endNanos.length)
            .mapToLong(next -> endNanos[next] - endNanos[next - 1])
            .max()
            .orElseThrow());
  }

  private void submitOperation() {
    if (rate == 0) {
      return;
    }
    String region = drawRegion();
    boolean home = saleRegions.contains(region);
    boolean sale = !saleRegions.isEmpty() && random.nextDouble() < (home ? 0.9 : 0.3);
    String eventId = sale ? drawSaleEvent(region) : drawCatalogEvent(region);
    int gateway = drawGateway(region);
    int seat = random.nextInt(SEAT_COUNT);
    boolean write = random.nextDouble() < 0.2;
    Call call =
        cluster.submitRequest(
            gateway,
            write
                ? sessions.get(gateway).assignSequence(createWrite(eventId, seat, sale))
                : InventoryRequests.getSeat(eventId, seat));
    operations.add(new Operation(region, write, home && sale, cluster.getNowNanos(), call));
    cluster.scheduleAction(
        ofNanos((long) (random.nextExponential() * 1e9 / rate)), this::submitOperation);
  }

  private Request createWrite(String eventId, int seat, boolean sale) {
    if (!sale || basketRandom.nextDouble() >= basketShare) {
      return InventoryRequests.createOrder(eventId, "ann", seat);
    }
    String prefix = eventId.substring(0, eventId.lastIndexOf('-') + 1);
    return InventoryRequests.createTransaction(
        IntStream.range(0, SALE_EVENT_COUNT)
            .mapToObj(number -> InventoryRequests.createOrder(prefix + number, "ann", seat))
            .toList());
  }

  private String drawRegion() {
    double remaining = random.nextDouble();
    for (Map.Entry<String, Double> share : shares.entrySet()) {
      remaining -= share.getValue();
      if (remaining < 0) {
        return share.getKey();
      }
    }
    return regions.getLast();
  }

  private String drawSaleEvent(String region) {
    String seller =
        saleRegions.contains(region) ? region : saleRegions.get(random.nextInt(saleRegions.size()));
    return seller + "-" + random.nextInt(SALE_EVENT_COUNT);
  }

  private String drawCatalogEvent(String region) {
    int offset = random.nextDouble() < 0.1 ? random.nextInt(1, regions.size()) : 0;
    String owner = regions.get((regions.indexOf(region) + offset) % regions.size());
    return owner + "-" + (SALE_EVENT_COUNT + random.nextInt(CATALOG_EVENT_COUNT));
  }

  /** Clients use the running replicas of their region, or else those of the next region. */
  private int drawGateway(String region) {
    int[] gateways =
        IntStream.range(0, membership.getReplicaCount())
            .filter(replica -> membership.getRegion(replica).equals(region))
            .filter(replica -> cluster.getReplica(replica).isRunning())
            .toArray();
    return gateways.length > 0
        ? gateways[random.nextInt(gateways.length)]
        : drawGateway(regions.get((regions.indexOf(region) + 1) % regions.size()));
  }
}
