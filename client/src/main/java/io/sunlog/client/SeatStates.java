package io.sunlog.client;

import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.SeatUpdate;
import java.nio.charset.StandardCharsets;

/** An event's seat states, kept current from the updates of a {@link SeatStream}. Thread-safe. */
public final class SeatStates {
  /** The letter of each {@link SeatState}, by its number. */
  private static final String STATE_LETTERS = "?fhsb";

  private byte[] states = {};

  /** Applies {@code update}. The first one must be a snapshot. */
  public synchronized void applyUpdate(SeatUpdate update) {
    if (!update.getStatesBytes().isEmpty()) {
      states = update.getStatesBytes().toByteArray();
    }
    for (SeatChange change : update.getChangesList()) {
      int state = change.getStateValue();
      byte letter = (byte) STATE_LETTERS.charAt(state < STATE_LETTERS.length() ? state : 0);
      for (int offset = 0; offset < change.getSeatsCount(); offset++) {
        states[change.getSeats(offset)] = letter;
      }
    }
  }

  /** Returns a letter for each seat, as {@link Inventory#getSeatRange} does; none at first. */
  public synchronized String getStates() {
    return new String(states, StandardCharsets.US_ASCII);
  }
}
