package io.sunlog.archive;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.StateMachineGuard;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** The entries of all timelines of the archive that {@code reader} has opened. */
public record ArchiveFeed(ArchiveReader reader) {
  /** Returns the replicas that the entries name. */
  public Membership getMembership() {
    return reader.getHeader().origin().membership();
  }

  /** Throws unless the entries are those of {@code factory}. */
  public void verifyStateMachine(StateMachineFactory factory) throws IOException {
    StateMachineGuard.verifyName(
        reader.getArchive().store().getLocation(""),
        reader.getHeader().origin().stateMachineName(),
        factory);
  }

  /** Passes the records from {@code fromIndex} on to {@code visitor}, until it returns false. */
  public void readRecords(long fromIndex, Predicate<AppliedEntry> visitor) throws IOException {
    if (readAvailableRecords(fromIndex, visitor)) {
      // This throws if later segments may have been lost.
      var _ = reader.getLastIndex();
    }
  }

  /** Like {@link #readRecords}, and returns whether it has reached the last known segment's end. */
  boolean readAvailableRecords(long fromIndex, Predicate<AppliedEntry> visitor) throws IOException {
    long firstSegment = reader.findFirstLaterSegment(header -> header.getLastIndex() < fromIndex);
    var numbers = LongStream.rangeClosed(firstSegment, reader.getHeader().number()).iterator();
    try (var segments =
        new ParallelTasks<Long, Archive.Segment>(numbers, reader.getArchive()::readSegment)) {
      while (segments.hasResult()) {
        for (AppliedEntry record : segments.takeResult().records()) {
          if (record.entry().getIndex() >= fromIndex && !visitor.test(record)) {
            return false;
          }
        }
      }
    }
    return true;
  }
}
