package io.sunlog.archive;

import io.sunlog.node.archive.ArchiveStreams.Origin;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes the archive through the segment {@code number}. The object {@code head} repeats the
 * latest one, which exposes the loss of the last segments.
 *
 * @param writerId random for each start of a writer, so that it recognizes its own segment
 * @param lastEntryDigest exposes a cluster with the same id and another history
 * @param previousEntryMillis the highest wall time of an entry before this segment
 * @param completeMillis the archive has every write that was acknowledged before this time
 * @param timelines at least one, by ascending index
 */
record SegmentHeader(
    Origin origin,
    long number,
    long writerId,
    long lastEntryDigest,
    long previousEntryMillis,
    long completeMillis,
    List<Timeline> timelines) {

  long getLastIndex() {
    return timelines.getLast().lastIndex();
  }

  /** Returns the highest wall time of an entry. */
  long getLastEntryMillis() {
    return timelines.getLast().lastEntryMillis();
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
    output.writeInt(timelines.size());
    for (Timeline timeline : timelines) {
      timeline.writeTo(output);
    }
  }

  static SegmentHeader readFrom(DataInputStream input) throws IOException {
    SegmentHeader header =
        new SegmentHeader(
            Origin.readFrom(input),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            readTimelines(input));
    if (header.timelines.isEmpty()
        || header.timelines.getLast().firstSegment() > header.number
        || header.number >= Archive.MAX_SEGMENT) {
      throw new IOException("segment " + header.number + " is outside its timelines");
    }
    return header;
  }

  private static List<Timeline> readTimelines(DataInputStream input) throws IOException {
    List<Timeline> timelines = new ArrayList<>();
    long segment = 0;
    long index = 0;
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      Timeline timeline = Timeline.readFrom(input);
      if (timeline.firstSegment() <= segment
          || timeline.firstIndex() <= index
          || timeline.forkIndex() >= timeline.firstIndex()
          || timeline.lastIndex() < timeline.firstIndex()) {
        throw new IOException(timeline + " is out of order");
      }
      segment = timeline.firstSegment();
      index = timeline.lastIndex();
      timelines.add(timeline);
    }
    return timelines;
  }
}
