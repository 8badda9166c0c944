package io.sunlog.server.translation;

/** A request that is refused before it reaches the replica. */
public final class InvalidRequestException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final String reason;

  public InvalidRequestException(String reason, String message) {
    super(message);
    this.reason = reason;
  }

  public String getReason() {
    return reason;
  }
}
