package io.sunlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorBudgetTest {
  /** A peer can take 192 descriptors: 3 lanes in 2 directions, with 32 connections each. */
  @ParameterizedTest
  @CsvSource({
    "20000, 1, 19488",
    "20000, 9, 17952",
    "20000, 12, 17376",
    "20000, 31, 13728",
    "67584, 9, 65536",
    "1048576, 31, 65536",
    "2080, 9, 32",
    "1024, 3, 128"
  })
  void reservesDescriptorsForEveryPeer(long descriptorLimit, int replicaCount, int expected)
      throws IOException {
    assertThat(DescriptorBudget.computeMaxConnections(descriptorLimit, replicaCount))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"256, 1, 544", "1024, 9, 2080", "2079, 9, 2080"})
  void refusesLimitThatPeersAndFilesCouldExhaust(
      long descriptorLimit, int replicaCount, int expectedMinimum) {
    assertThatThrownBy(() -> DescriptorBudget.computeMaxConnections(descriptorLimit, replicaCount))
        .hasMessageContainingAll("limit is " + descriptorLimit, "at least " + expectedMinimum);
  }
}
