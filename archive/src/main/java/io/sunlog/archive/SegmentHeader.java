package io.sunlog.archive;

import io.sunlog.node.archive.ArchiveStreams.Origin;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes the archive through the segment {@code number}. The head repeats the latest one, which
 * exposes the loss of the last segments.
 *
 * @param writerId random for each start of a writer, so that it recognizes its own segment
 * @param lastEntryDigest exposes a cluster with the same id and another history
 * @param previousEntryMillis the highest wall time of an entry before this segment
 * @param completeMillis the archive has every write that was acknowledged before this time
 * @param uptimeMillis for how long writers had run at that time, by their monotonic clocks. It
 *     never gains on real time, whatever the wall clocks show
 * @param clockSteps of all entries so far, also of pruned ones
 * @param timelines at least one, by ascending index
 */
record SegmentHeader(
    Origin origin,
    long number,
    long writerId,
    long lastEntryDigest,
    long previousEntryMillis,
    long completeMillis,
    long uptimeMillis,
    List<ClockStep> clockSteps,
    List<Timeline> timelines) {

  /** The writer and the reader share these checks, so no stored header can be unreadable. */
  SegmentHeader {
    Timeline previous = null;
    for (Timeline timeline : timelines) {
      if (!timeline.canFollow(previous)) {
        throw new IllegalArgumentException(timeline + " is out of order");
      }
      previous = timeline;
    }
    if (previous == null || previous.firstSegment() > number || number >= Archive.MAX_SEGMENT) {
      throw new IllegalArgumentException("segment " + number + " is outside its timelines");
    }
  }

  long getFirstSegment() {
    return timelines.getFirst().firstSegment();
  }

  long getLastIndex() {
    return timelines.getLast().lastIndex();
  }

  /** Returns the highest wall time of an entry. */
  long getLastEntryMillis() {
    return timelines.getLast().lastEntryMillis();
  }

  @Nullable Timeline findTimeline(long index) {
    return timelines.stream().filter(each -> each.containsIndex(index)).findFirst().orElse(null);
  }

  /** Returns the number of the last segment of {@code timeline}. */
  long getLastSegment(Timeline timeline) {
    int next = timelines.indexOf(timeline) + 1;
    return next == timelines.size() ? number : timelines.get(next).firstSegment() - 1;
  }

  void writeTo(DataOutputStream output) throws IOException {
    origin.writeTo(output);
    output.writeLong(number);
    output.writeLong(writerId);
    output.writeLong(lastEntryDigest);
    output.writeLong(previousEntryMillis);
    output.writeLong(completeMillis);
    output.writeLong(uptimeMillis);
    output.writeInt(clockSteps.size());
    for (ClockStep step : clockSteps) {
      step.writeTo(output);
    }
    output.writeInt(timelines.size());
    for (Timeline timeline : timelines) {
      timeline.writeTo(output);
    }
  }

  static SegmentHeader readFrom(DataInputStream input, int version) throws IOException {
    return new SegmentHeader(
        Origin.readFrom(input),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        version == 1 ? 0 : input.readLong(),
        version == 1 ? List.of() : readClockSteps(input),
        readTimelines(input));
  }

  private static List<ClockStep> readClockSteps(DataInputStream input) throws IOException {
    List<ClockStep> steps = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      steps.add(ClockStep.readFrom(input));
    }
    return steps;
  }

  private static List<Timeline> readTimelines(DataInputStream input) throws IOException {
    List<Timeline> timelines = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      timelines.add(Timeline.readFrom(input));
    }
    return timelines;
  }
}
