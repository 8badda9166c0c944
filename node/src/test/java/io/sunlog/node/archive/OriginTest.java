package io.sunlog.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.archive.ArchiveStreams.Origin;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginTest {
  @ParameterizedTest
  @CsvSource({
    "unnamed, unnamed:a.Counter, true",
    "unnamed:a.Counter, counter, true",
    "unnamed:a.Counter, unnamed:a.Ledger, false",
    "unnamed:a.Counter, sunlog-inventory, false",
    "counter, ledger, false"
  })
  void archiveContinuesOnlyWithItsOwnProgram(String first, String second, boolean same) {
    assertThat(createOrigin(first).hasSameOwner(createOrigin(second))).isEqualTo(same);
    assertThat(createOrigin(second).hasSameOwner(createOrigin(first))).isEqualTo(same);
  }

  private static Origin createOrigin(String stateMachineName) {
    var membership = new Membership(List.of(new Membership.Member("a-1", "local")));
    return new Origin("test", stateMachineName, membership, List.of());
  }
}
