package io.sunlog.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the timelines of {@code header} can restore from {@code bases}, which are oldest first. */
record RestorePoints(SegmentHeader header, List<BaseId> bases) {
  static RestorePoints selectBases(SegmentHeader header, List<BaseId> bases) {
    return new RestorePoints(header, bases.stream().filter(base -> isKept(base, header)).toList());
  }

  /** Returns false if the timelines lack {@code base}, or a pruning has begun to delete it. */
  static boolean isKept(BaseId base, SegmentHeader header) {
    BaseId first = header.timelines().getFirst().firstBase();
    return header.findTimeline(base.index()) != null
        && (first == null || base.index() != first.index() || base.segment() >= first.segment());
  }

  /** Adds the first base of each timeline, so that a read reports it if it is missing. */
  RestorePoints includeFirstBases() {
    return new RestorePoints(
        header,
        Stream.concat(
                bases.stream(),
                header.timelines().stream().map(Timeline::firstBase).filter(Objects::nonNull))
            .distinct()
            .filter(base -> header.findTimeline(base.index()) != null)
            .sorted(Comparator.comparingLong(BaseId::segment))
            .toList());
  }

  /** Like {@link #planReplay}, but rather returns a plan with a missing base than none. */
  Replayer.@Nullable Plan planAttempt(long index) {
    Replayer.Plan plan = planReplay(index);
    return plan == null ? includeFirstBases().planReplay(index) : plan;
  }

  /** Returns null if no base precedes {@code index} in its history. */
  Replayer.@Nullable Plan planReplay(long index) {
    List<Replayer.Step> steps = new ArrayList<>();
    for (Timeline timeline = header.findTimeline(index);
        timeline != null;
        timeline = header.findTimeline(index)) {
      long lastSegment = header.getLastSegment(timeline);
      for (BaseId base : bases.reversed()) {
        if (timeline.firstIndex() <= base.index() && base.index() <= index) {
          steps.addFirst(
              new Replayer.Step(
                  Math.max(base.segment(), timeline.firstSegment()), lastSegment, index));
          return new Replayer.Plan(base, steps);
        }
      }
      steps.addFirst(new Replayer.Step(timeline.firstSegment(), lastSegment, index));
      index = timeline.forkIndex();
    }
    return null;
  }
}
