import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Checks the record in its one argument, and then itself. Exits with 1 unless both pass. */
final class Checker {
  private Checker() {}

  public static void main(String[] arguments) throws IOException {
    List<Observation> record = RecordFile.readObservations(Path.of(arguments[0]));
    Findings findings = checkRecord(record, true);
    findings.printReport();
    boolean sensitive = new Alterations(record).checkAll();
    System.out.printf(
        "%nviolated: %s%nnot checked: %s%nevery alteration detected: %s%n",
        findings.listViolations(), findings.listUnchecked(), sensitive);
    boolean passed =
        sensitive && findings.listViolations().isEmpty() && findings.listUnchecked().isEmpty();
    System.out.println(passed ? "PASSED" : "FAILED");
    System.exit(passed ? 0 : 1);
  }

  static Findings checkRecord(List<Observation> record, boolean withStatistics) {
    History history = new History(record);
    if (history.log.isEmpty()) {
      throw new IllegalArgumentException("the record has no final log; see recorder.log");
    }
    Findings findings = new Findings();
    new WriteCheck(history, findings).checkWrites();
    Parallel.runAll(
        Stream.of(
            () -> new ReplayCheck(history, findings).checkStates(),
            () -> {
              new FeedCheck(history, findings).checkPages();
              new TimeCheck(history, findings).checkTimes();
              new AvailabilityCheck(history, findings).checkCluster();
              if (withStatistics) {
                new Statistics(history, findings).countRecord();
              }
            }));
    return findings;
  }
}
