package io.sunlog.core.model.log;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.support.ReplicaSets;

/** An open grant, as a prefix of the log determines it. */
public final class Grant {
  /** The open grants. With {@link #MAX_SCOPE_COUNT} it bounds the granted scopes. */
  public static final int MAX_OPEN_COUNT = 256;

  /** The scopes of one grant. */
  public static final int MAX_SCOPE_COUNT = 1024;

  /** The last intent number of a grant that is not active. */
  static final long INACTIVE = -1;

  /** An immutable description of a grant. {@code witnesses} is a set of replicas. */
  public record Summary(long index, int holder, int witnesses, int scopeCount) {}

  private final LogPosition position;
  private final Payload.GrantScopes entry;
  private final int witnesses;
  private long lastIntentNumber;

  Grant(LogPosition position, Payload.GrantScopes entry, long lastIntentNumber) {
    this.position = position;
    this.entry = entry;
    witnesses =
        entry.witnesses().stream()
            .mapToInt(start -> ReplicaSets.of(start.replica()))
            .reduce(ReplicaSets.EMPTY, (first, second) -> first | second);
    this.lastIntentNumber = lastIntentNumber;
  }

  /** Returns the position of the grant's entry, which names it. */
  public LogPosition getPosition() {
    return position;
  }

  public long getIndex() {
    return position.index();
  }

  public int getHolder() {
    return entry.getHolder();
  }

  /** Returns the set of the witnesses, which includes the holder. */
  public int getWitnesses() {
    return witnesses;
  }

  /** Returns the boot id of the start of {@code witness} that this grant names. */
  public long getBootId(int witness) {
    for (Payload.GrantScopes.Witness start : entry.witnesses()) {
      if (start.replica() == witness) {
        return start.bootId();
      }
    }
    throw new IllegalArgumentException("replica " + witness + " is no witness of " + position);
  }

  public long getHolderStreamsId() {
    return entry.holderStreamsId();
  }

  /** Returns whether the holder of {@code other} has the same pending intents as this one's. */
  public boolean sharesIntentsWith(Grant other) {
    return getHolder() == other.getHolder()
        && getBootId(getHolder()) == other.getBootId(getHolder())
        && getHolderStreamsId() == other.getHolderStreamsId();
  }

  public boolean isLeased() {
    return entry.leased();
  }

  Payload.GrantScopes getEntry() {
    return entry;
  }

  /** Returns the granted scopes, which the caller must not modify. */
  public long[] getScopes() {
    return entry.scopes();
  }

  /** Returns the number of the last intent in the prefix. No lower number can follow it. */
  public long getLastIntentNumber() {
    return lastIntentNumber;
  }

  /**
   * Returns whether the prefix has an intent or an activation of this grant. Only then does a
   * command on its scopes need an intent, and only then may the holder answer reads.
   */
  public boolean isActive() {
    return lastIntentNumber != INACTIVE;
  }

  void recordActivation() {
    lastIntentNumber = Math.max(lastIntentNumber, 0);
  }

  void recordIntent(long number) {
    checkInvariant(
        number > lastIntentNumber, "intent %d follows intent %d", number, lastIntentNumber);
    lastIntentNumber = number;
  }

  Grant copy() {
    return new Grant(position, entry, lastIntentNumber);
  }
}
