package io.sunlog.core.model.log;

import io.sunlog.core.model.support.Wire;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * One history of a log. Each election by all replicas starts an epoch: a bootstrap starts a root,
 * and a recovery a descendant of the epoch that it continues. Terms and indexes identify an entry
 * only within an epoch and its ancestors.
 *
 * @param id random, or {@link #ANONYMOUS_ID}; 0 only in {@link #NONE}
 * @param term the term of that election
 * @param ancestorIds the parent's id first. An ancestor beyond {@link #MAX_ANCESTOR_COUNT} counts
 *     as unrelated
 */
public record Epoch(@Wire.Fixed long id, long term, @Wire.Fixed List<Long> ancestorIds) {
  /** The epoch of a disk that has not joined one. */
  public static final Epoch NONE = new Epoch(0, 0, List.of());

  /** Shared by all logs to which an earlier release gave no random id, so it is no ancestor. */
  public static final long ANONYMOUS_ID = 2;

  public static final int MAX_ANCESTOR_COUNT = 16;

  /** What one epoch is to another. */
  public enum Relation {
    SAME,
    ANCESTOR,
    DESCENDANT,
    UNRELATED
  }

  public Epoch {
    ancestorIds = List.copyOf(ancestorIds);
    if (ancestorIds.size() > MAX_ANCESTOR_COUNT) {
      throw new IllegalArgumentException(
          "an epoch has at most %d ancestorIds, not %d"
              .formatted(MAX_ANCESTOR_COUNT, ancestorIds.size()));
    }
  }

  /**
   * Returns the odd id of the epoch that the election in {@code term} would start. It is random
   * because the voters' {@code bootIds} are, and each voter can compute it from the vote request.
   */
  public static long deriveId(long term, List<Long> bootIds) {
    long hash = term;
    for (long bootId : bootIds) {
      hash = Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, 31) + bootId;
    }
    return hash | 1;
  }

  public static Epoch createRoot(long id, long term) {
    return new Epoch(id, term, List.of());
  }

  /** Returns this anonymous epoch with an even id, from a result of {@link #deriveId}. */
  public Epoch createIdentified(long derivedId) {
    return createRoot(derivedId & ~1L, term);
  }

  /** Returns the result of {@link #deriveId} for the election that started this epoch. */
  public long getDerivedId() {
    return id | 1;
  }

  public Epoch createDescendant(long descendantId, long descendantTerm) {
    return new Epoch(
        descendantId,
        descendantTerm,
        isNone() || isAnonymous()
            ? List.of()
            : Stream.concat(Stream.of(id), ancestorIds.stream())
                .limit(MAX_ANCESTOR_COUNT)
                .toList());
  }

  /** Decodes the result of {@link #toBytes}. */
  public static Epoch readFrom(ByteBuffer input) {
    return new Epoch(
        input.getLong(),
        input.getLong(),
        Stream.generate(input::getLong).limit(Byte.toUnsignedInt(input.get())).toList());
  }

  public byte[] toBytes() {
    ByteBuffer output = ByteBuffer.allocate(1 + Long.BYTES * (2 + ancestorIds.size()));
    output.putLong(id).putLong(term).put((byte) ancestorIds.size());
    ancestorIds.forEach(output::putLong);
    return output.array();
  }

  /** Returns the id of the earliest epoch that this one names. */
  public long getRootId() {
    return ancestorIds.isEmpty() ? id : ancestorIds.getLast();
  }

  public boolean isNone() {
    return id == 0;
  }

  public boolean isAnonymous() {
    return id == ANONYMOUS_ID;
  }

  /** Returns whether this epoch is anonymous, or from {@link #createIdentified}. */
  public boolean hasAnonymousOrigin() {
    return !isNone() && id % 2 == 0;
  }

  /** Returns what this epoch is to {@code other}. {@link #NONE} is unrelated to every other. */
  public Relation getRelationTo(Epoch other) {
    if (id == other.id && term == other.term) {
      return Relation.SAME;
    }
    if (isAncestorOf(other)) {
      return Relation.ANCESTOR;
    }
    return other.isAncestorOf(this) ? Relation.DESCENDANT : Relation.UNRELATED;
  }

  /** The recoveries of earlier releases kept the id. */
  private boolean isAncestorOf(Epoch other) {
    return other.ancestorIds.contains(id)
        || (id == other.id && term < other.term && !isAnonymous());
  }

  @Override
  public String toString() {
    return isNone() ? "none" : "%016x.%d".formatted(id, term);
  }
}
