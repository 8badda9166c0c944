package io.sunlog.bench.relay;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The control port's protocol: each connection carries one JSON request and one JSON response. */
final class ControlProtocol {
  static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  static final int MAX_MESSAGE_BYTES = 1 << 20;
  static final int TIMEOUT_MS = 10_000;

  enum Operation {
    ADD_FAULT,
    ADD_CAPS,
    REMOVE_FAULT,
    REMOVE_ALL_FAULTS,
    GET_STATISTICS,
    RESET_STATISTICS
  }

  record Request(
      int version,
      Operation operation,
      long faultId,
      List<Impairment> impairments,
      List<BandwidthCap> caps) {}

  record Response(@Nullable String error, long faultId, @Nullable RelayStatistics statistics) {}

  private ControlProtocol() {}
}
