package io.sunlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionLimiterTest {
  /** A peer can take 192 descriptors: 3 lanes in 2 directions, with 32 connections each. */
  @ParameterizedTest
  @CsvSource({
    "20000, 1, 17952",
    "20000, 9, 17952",
    "20000, 12, 17376",
    "20000, 31, 13728",
    "67584, 9, 65536",
    "1048576, 31, 65536",
    "1024, 3, 512"
  })
  void reservesDescriptorsForEveryPeer(long descriptorLimit, int replicaCount, int expected) {
    assertThat(ConnectionLimiter.computeMaxConnections(descriptorLimit, replicaCount))
        .isEqualTo(expected);
  }
}
