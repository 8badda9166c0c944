package io.sunlog.core.legacy;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of metadata formats 1 and 2. A field that was not stored has its default value. */
public record LegacyMetadata(
    long term,
    long generation,
    long unanimousVoteTerm,
    long commitIndex,
    boolean flagged,
    LogPosition rejoin,
    @Nullable DurableWatermark startMark,
    List<DurableWatermark> peerWatermarks,
    boolean copied,
    LogPosition requiredPosition,
    List<LogPosition> termBoundaries,
    boolean clusterFormed,
    boolean ownTail,
    long lastOrdinaryTerm,
    long wallClockOffsetMillis,
    long uncomparedIndex,
    long formationId,
    List<EntryDigest> snapshotDigests) {
  public static final int MAX_FORMAT_VERSION = 2;

  /**
   * Decodes the bytes that follow the format version and the replica count. Format 1 ends after
   * {@code peerWatermarks}, and format 2 after {@code termBoundaries} or any later field.
   */
  public static LegacyMetadata decodeFields(ByteBuffer input, int version, int replicaCount) {
    long term = input.getLong();
    return new LegacyMetadata(
        term,
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.get() != 0,
        readPosition(input),
        input.get() != 0 ? readMark(input) : null,
        readMarks(input, replicaCount),
        version == 2 && input.get() != 0,
        version == 2 ? readPosition(input) : LogPosition.ORIGIN,
        version == 2 ? readPositions(input) : List.of(),
        input.hasRemaining() && input.get() != 0,
        input.hasRemaining() && input.get() == 1,
        input.hasRemaining() ? input.getLong() : term,
        input.hasRemaining() ? input.getLong() : 0,
        input.hasRemaining() ? input.getLong() : 0,
        input.hasRemaining() ? input.getLong() : 0,
        input.hasRemaining() ? readDigests(input) : List.of());
  }

  private static List<DurableWatermark> readMarks(ByteBuffer input, int replicaCount) {
    List<DurableWatermark> marks = new ArrayList<>();
    while (marks.size() < replicaCount) {
      marks.add(readMark(input));
    }
    return marks;
  }

  private static List<LogPosition> readPositions(ByteBuffer input) {
    List<LogPosition> positions = new ArrayList<>();
    for (int remaining = input.get(); remaining > 0; remaining--) {
      positions.add(readPosition(input));
    }
    return positions;
  }

  private static List<EntryDigest> readDigests(ByteBuffer input) {
    List<EntryDigest> digests = new ArrayList<>();
    for (int remaining = input.get(); remaining > 0; remaining--) {
      digests.add(new EntryDigest(readPosition(input), input.getLong()));
    }
    return digests;
  }

  private static DurableWatermark readMark(ByteBuffer input) {
    return new DurableWatermark(readPosition(input), input.getLong(), input.getLong(), 0);
  }

  private static LogPosition readPosition(ByteBuffer input) {
    return new LogPosition(input.getLong(), input.getLong());
  }

  /** Before 30b2e9ac the formation id was 0, and that release stored 2 for a lost one. */
  public Epoch getEpoch() {
    return generation == 0
        ? Epoch.NONE
        : Epoch.createRoot(formationId % 2 == 0 ? Epoch.ANONYMOUS_ID : formationId, generation);
  }
}
