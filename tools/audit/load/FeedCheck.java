import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import java.util.List;

/** Compares every page of the change feed with the final log. */
record FeedCheck(History history, Findings findings) {
  void checkPages() {
    for (int position = 0; position < history.log.size(); position++) {
      long index = history.log.get(position).getIndex();
      findings.checkThat(
          index == position + 1,
          Findings.Violation.DIVERGENT_FEED,
          () -> "the final log has index " + index + " out of sequence");
    }
    history.listKind(Observation.Kind.FEED_PAGE).parallelStream().forEach(this::checkPage);
  }

  private void checkPage(Observation page) {
    ReadLogRequest request = page.parseRequest().getReadLog();
    Response response = page.parseResponse();
    if (response.getOutcome() == Outcome.OUTCOME_UNKNOWN) {
      return;
    }
    long nextIndex = response.getLogPage().getNextIndex();
    findings.checkThat(
        Messages.isOk(response)
            && nextIndex >= request.getFrom()
            && nextIndex <= history.log.size() + 1
            && page.context() == Messages.computeChecksum(listEntries(request, nextIndex)),
        Findings.Violation.DIVERGENT_FEED,
        page::formatExchange);
    if (nextIndex > response.getIndex()) {
      findings.checkThat(
          nextIndex > history.findAcknowledgedIndex(page.startNanos()),
          Findings.Violation.STALE_FEED,
          page::formatExchange);
    }
  }

  private List<LogEntry> listEntries(ReadLogRequest request, long nextIndex) {
    return history.log.subList((int) request.getFrom() - 1, (int) nextIndex - 1).stream()
        .filter(entry -> matchesFilter(entry, request))
        .toList();
  }

  private static boolean matchesFilter(LogEntry entry, ReadLogRequest request) {
    if (!request.getStream().isEmpty()) {
      return entry.getWrite().getRequest().getAppendRecord().getStream().equals(request.getStream())
          && Messages.isOk(entry.getWrite().getResult());
    }
    String eventId = request.getEvent();
    return eventId.isEmpty()
        || entry.getExpiry().getEventId().equals(eventId)
        || (entry.hasWrite()
            && Messages.listWrites(entry.getWrite().getRequest()).stream()
                .anyMatch(write -> Messages.getText(write, "event_id").equals(eventId)));
  }
}
