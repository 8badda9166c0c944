package io.sunlog.core.model.log;

/** Identifies an entry. Of two logs, the one with the greater last position is more up to date. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position before the first entry. */
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isAfter(LogPosition other) {
    return compareTo(other) > 0;
  }
}
