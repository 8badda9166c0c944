import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Counts the checks and the violations of each kind. Any thread may use it. */
final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;

  /** tools/audit/README.md defines these. */
  enum Violation {
    LOST_WRITE,
    PHANTOM_WRITE,
    DUPLICATE_WRITE,
    CHANGED_RESULT,
    FALSE_FAILURE,
    DROPPED_RESULT,
    WRITE_ORDER,
    NONLINEARIZABLE_READ,
    WRONG_READ_INDEX,
    EXCESS_STALENESS,
    DOUBLE_SALE,
    BUYER_LIMIT,
    CHANNEL_RULE,
    TICKET_RULE,
    CONDITIONAL_APPEND,
    TRANSACTION,
    WRONG_RESULT,
    EARLY_EXPIRY,
    EARLY_SCHEDULE,
    MISSED_SCHEDULE,
    DIVERGENT_FEED,
    STALE_FEED,
    WRONG_SEAT_STREAM,
    STALE_SEAT_STREAM,
    WRONG_RESTORE,
    WRONG_RESTORED_RESULT,
    SMALL_QUORUM,
    EARLY_VOTER,
    WRITE_OUTAGE,
    PLANNED_FAILURE,
    PLANNED_LATENCY,
    INCOMPLETE
  }

  private final Map<Violation, LongAdder> checkCounts = new EnumMap<>(Violation.class);
  private final Map<Violation, LongAdder> violationCounts = new EnumMap<>(Violation.class);
  private final Map<Violation, List<String>> examples = new EnumMap<>(Violation.class);
  private final Map<String, LongAdder> statistics = new ConcurrentHashMap<>();
  private final List<String> tableRows = new ArrayList<>();

  Findings() {
    for (Violation violation : Violation.values()) {
      checkCounts.put(violation, new LongAdder());
      violationCounts.put(violation, new LongAdder());
      examples.put(violation, new ArrayList<>());
    }
  }

  /** Counts one check, and a violation unless {@code held}. Returns {@code held}. */
  boolean checkThat(boolean held, Violation violation, Supplier<String> description) {
    checkCounts.get(violation).increment();
    if (!held) {
      violationCounts.get(violation).increment();
      synchronized (examples) {
        if (examples.get(violation).size() < MAX_EXAMPLE_COUNT) {
          examples.get(violation).add(description.get());
        }
      }
    }
    return held;
  }

  void countItem(String statistic) {
    statistics.computeIfAbsent(statistic, unused -> new LongAdder()).increment();
  }

  synchronized void addTableRow(String row) {
    tableRows.add(row);
  }

  long getViolationCount(Violation violation) {
    return violationCounts.get(violation).sum();
  }

  List<Violation> listViolations() {
    return violationCounts.keySet().stream().filter(kind -> getViolationCount(kind) > 0).toList();
  }

  /** Returns the kinds for which the record had nothing to check. */
  List<Violation> listUnchecked() {
    return checkCounts.keySet().stream().filter(kind -> checkCounts.get(kind).sum() == 0).toList();
  }

  void printReport() {
    statistics.keySet().stream()
        .sorted()
        .forEach(name -> System.out.printf("%,12d  %s%n", statistics.get(name).sum(), name));
    System.out.println();
    tableRows.forEach(System.out::println);
    System.out.printf("%n%-24s%12s%12s%n", "kind", "checks", "violations");
    for (Violation kind : Violation.values()) {
      System.out.printf(
          "%-24s%,12d%,12d%n", kind, checkCounts.get(kind).sum(), getViolationCount(kind));
    }
    examples.forEach(
        (kind, texts) -> texts.forEach(text -> System.out.println(kind + ": " + text)));
  }
}
