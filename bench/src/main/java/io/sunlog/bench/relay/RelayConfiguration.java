package io.sunlog.bench.relay;

import java.util.List;

/** The ports that a relay serves. All are on the loopback interface. */
public record RelayConfiguration(
    int version, int controlPort, double jitterPercent, List<Route> routes) {
  /** The version of this file and of the control protocol. */
  public static final int VERSION = 1;

  /**
   * Forwards connections from {@code listenPort} to {@code targetPort}.
   *
   * @param source the name, for faults, of the party that connects
   * @param target the name of the party that accepts
   */
  public record Route(int listenPort, int targetPort, String source, String target, double rttMs) {}

  public RelayConfiguration {
    requireVersion(version);
    routes = List.copyOf(routes);
  }

  static void requireVersion(int version) {
    if (version != VERSION) {
      throw new IllegalArgumentException("relay version is " + version + ", expected " + VERSION);
    }
  }
}
