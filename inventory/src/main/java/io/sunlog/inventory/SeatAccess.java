package io.sunlog.inventory;

/**
 * The channel whose seats a request takes. Without either component, it takes public seats.
 *
 * @param channel empty for that of {@code code}
 */
public record SeatAccess(String channel, String code) {
  /** The name of the seats that are in no channel. */
  public static final String PUBLIC_CHANNEL = "public";

  public static final SeatAccess PUBLIC = new SeatAccess("", "");

  public SeatAccess {
    // Beside a code, the name is not the default: it demands that the code be for that channel.
    if (channel.equals(PUBLIC_CHANNEL) && code.isEmpty()) {
      channel = "";
    }
    if (!channel.isEmpty()) {
      Limits.checkEventId("channel", channel);
    }
    Limits.checkText("access_code", code, 0, Limits.MAX_ACCESS_CODE_BYTES);
  }

  /** Allocates nothing for a public request. */
  public static SeatAccess createAccess(String channel, String code) {
    return channel.isEmpty() && code.isEmpty() ? PUBLIC : new SeatAccess(channel, code);
  }

  public boolean isPublic() {
    return channel.isEmpty() && code.isEmpty();
  }
}
