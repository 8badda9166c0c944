package io.sunlog.bench.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * A sale that the controller is told of in advance.
 *
 * @param openingNanos the time since the clock started
 */
public record Announcement(String region, long openingNanos) {
  /** Returns, in order, the home regions of the sales that a phase with {@code announce} opens. */
  public static List<Announcement> listAnnouncements(Workload workload) {
    List<Announcement> announcements = new ArrayList<>();
    for (ScheduledPhase scheduled : Schedule.create(workload).phases()) {
      Phase phase = scheduled.phase();
      List<String> earlierSales = scheduled.index() == 0 ? List.of() : scheduled.previous().sales();
      workload.eventGroups().stream()
          .filter(group -> phase.announced() && phase.sales().contains(group.name()))
          .filter(group -> !earlierSales.contains(group.name()))
          .map(group -> new Announcement(group.region(), scheduled.startNanos()))
          .distinct()
          .forEach(announcements::add);
    }
    return announcements;
  }
}
