import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.WriteEntry;
import java.util.HashMap;
import java.util.Map;

/** Matches the clients' writes with the final log, and fills the history's real-time bounds. */
final class WriteCheck {
  /** The manual promises a result for at least 2 minutes at 8,000 writes a second. */
  private static final long KEPT_RESULT_COUNT = 120 * 8000;

  private final History history;
  private final Findings findings;
  private final Map<Messages.Identity, Long> indexes = new HashMap<>();

  WriteCheck(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  void checkWrites() {
    history.log.stream().filter(WriteCheck::isClientWrite).forEach(this::indexEntry);
    history.listKind(Observation.Kind.WRITE).parallelStream().forEach(this::checkAttempt);
    history.listKind(Observation.Kind.RESTORED_WRITE).forEach(this::checkRestoredAttempt);
    history.completeBounds();
    for (int index = 1; index <= history.log.size(); index++) {
      LogEntry entry = history.getEntry(index);
      if (isClientWrite(entry)) {
        long sentNanos = history.sentNanos[index];
        findings.checkThat(
            sentNanos != 0,
            Findings.Violation.PHANTOM_WRITE,
            () -> "no client sent " + Messages.formatMessage(entry));
        findings.checkThat(
            sentNanos <= history.visibleNanos[index],
            Findings.Violation.WRITE_ORDER,
            () -> "a client saw index " + entry.getIndex() + " or a later one before it was sent");
      }
    }
  }

  static boolean isClientWrite(LogEntry entry) {
    return entry.hasWrite() && !entry.getWrite().getClientId().startsWith(Model.SCHEDULE_PREFIX);
  }

  private void indexEntry(LogEntry entry) {
    var identity =
        new Messages.Identity(entry.getWrite().getClientId(), entry.getWrite().getSequence());
    Long firstIndex = indexes.putIfAbsent(identity, entry.getIndex());
    findings.checkThat(
        firstIndex == null,
        Findings.Violation.DUPLICATE_WRITE,
        () -> identity + " ran at " + firstIndex + " and at " + entry.getIndex());
  }

  private void checkAttempt(Observation attempt) {
    Request request = attempt.parseRequest();
    Response response = attempt.parseResponse();
    Long index = indexes.get(Messages.getIdentity(request));
    boolean executed = index != null && isSameWrite(history.getEntry(index).getWrite(), request);
    boolean answered = Messages.isDefinite(response);
    if (executed) {
      recordTimes(index.intValue(), attempt, answered);
    }
    findings.checkThat(
        response.getOutcome() != Outcome.OUTCOME_INVALID
            || (response.getReason().equals("sequence_reused") && index != null && !executed),
        Findings.Violation.FALSE_FAILURE,
        attempt::formatExchange);
    findings.checkThat(
        !response.getReason().equals("session_expired"),
        Findings.Violation.DROPPED_RESULT,
        attempt::formatExchange);
    if (answered
        && findings.checkThat(executed, Findings.Violation.LOST_WRITE, attempt::formatExchange)) {
      findings.checkThat(
          isLoggedResult(index, response),
          Findings.Violation.CHANGED_RESULT,
          () -> attempt.formatExchange() + "; " + Messages.formatMessage(history.getEntry(index)));
    }
  }

  /**
   * A restored cluster has the recent results up to its index, and runs no other write of an old
   * id.
   */
  private void checkRestoredAttempt(Observation attempt) {
    Long index = indexes.get(Messages.getIdentity(attempt.parseRequest()));
    Response response = attempt.parseResponse();
    boolean restored = index != null && index <= attempt.context();
    findings.checkThat(
        response.getReason().equals("session_expired")
            ? !restored || attempt.context() - index > KEPT_RESULT_COUNT
            : restored && isLoggedResult(index, response),
        Findings.Violation.WRONG_RESTORED_RESULT,
        () ->
            "index " + index + ", restored " + attempt.context() + ": " + attempt.formatExchange());
  }

  private boolean isLoggedResult(long index, Response response) {
    Response logged = history.getEntry(index).getWrite().getResult();
    return response.getIndex() == index
        && Messages.normalizeResponse(response).equals(Messages.normalizeResponse(logged));
  }

  private synchronized void recordTimes(int index, Observation attempt, boolean answered) {
    if (history.sentNanos[index] == 0 || attempt.startNanos() < history.sentNanos[index]) {
      history.sentNanos[index] = attempt.startNanos();
    }
    if (answered) {
      history.answeredNanos[index] = Math.min(history.answeredNanos[index], attempt.endNanos());
    }
  }

  /** The workload states every default, so the logged request must equal the sent one. */
  private static boolean isSameWrite(WriteEntry logged, Request sent) {
    return logged.getRequest().equals(omitDefaultChannel(Messages.clearIdentity(sent)));
  }

  /** Without an access code, the public channel is the default, which the feed leaves empty. */
  private static Request omitDefaultChannel(Request write) {
    if (write.hasExecuteTransaction()) {
      return Messages.setField(
          write,
          "writes",
          Messages.listWrites(write).stream().map(WriteCheck::omitDefaultChannel).toList());
    }
    return Messages.getText(write, "channel").equals(EventState.PUBLIC_CHANNEL)
            && Messages.getText(write, "access_code").isEmpty()
        ? Messages.setField(write, "channel", "")
        : write;
  }
}
