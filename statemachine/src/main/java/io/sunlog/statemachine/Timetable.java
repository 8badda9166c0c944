package io.sunlog.statemachine;

import java.util.List;

/**
 * What a state machine has scheduled by the wall clock. Times are milliseconds since 1970 UTC.
 *
 * @param nextDueMillis the earliest time at which {@link StateMachine#getTimetableCommands} returns
 *     a command, or {@link Long#MAX_VALUE}
 * @param announcements the next surge of writes from each region, for which the leader moves there
 */
public record Timetable(long nextDueMillis, List<Announcement> announcements) {
  public static final Timetable EMPTY = new Timetable(Long.MAX_VALUE, List.of());

  /** One surge. It is ignored if no replica is in {@code region}. */
  public record Announcement(String region, long startMillis) {}

  public Timetable {
    announcements = List.copyOf(announcements);
  }
}
