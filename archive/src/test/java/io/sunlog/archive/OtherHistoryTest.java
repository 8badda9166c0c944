package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.node.NodeConfiguration;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A feed that skips indexes is continued only in the archive's own log (LOSS-306). */
@Timeout(120)
final class OtherHistoryTest {
  @TempDir Path directory;

  @Test
  void repeatedRestoreWithAHigherIndexIsRefused() throws Exception {
    ScriptedArchive source = new ScriptedArchive(null);
    long index = source.cluster.getLastIndex();
    NodeConfiguration first = EmbeddedReplica.createConfiguration("restored", directory);
    NodeConfiguration second = EmbeddedReplica.createConfiguration("restored", directory);
    boolean isOrdered =
        source.openReader().restoreIndex(index, first, ListMachine.FACTORY).startIndex()
            < source.openReader().restoreIndex(index, second, ListMachine.FACTORY).startIndex();
    ObjectStore store = new MemoryStore();
    try (EmbeddedReplica lower = new EmbeddedReplica(isOrdered ? first : second);
        Archiver archiver = lower.startArchiver(store)) {
      Conditions.waitForIndex(archiver, 0);
    }
    SegmentHeader head = new Archive(store).readHead();

    assertThat(head.origin().epochIds()).isNotEmpty();
    try (EmbeddedReplica higher = new EmbeddedReplica(isOrdered ? second : first);
        Archiver archiver = higher.startArchiver(store)) {
      assertThatThrownBy(archiver.getTerminationFuture()::join)
          .hasMessageContaining("another history");
    }
    assertThat(new Archive(store).readHead()).isEqualTo(head);
  }

  /** OTHER-475: the writer's client ignores such a cluster, so no stream reports its id. */
  @Test
  void runningWriterStopsIfAnUnrelatedClusterTakesItsEndpoints() throws Exception {
    try (ServerCluster source = new ServerCluster("source", 3, directory);
        ServerCluster other = source.createReplacement("other")) {
      source.startCluster();
      try (Archiver archiver = source.startArchiver(new MemoryStore())) {
        Conditions.waitForIndex(archiver, 0);
        for (int replica = 0; replica < 3; replica++) {
          source.stopReplica(replica);
        }
        other.startCluster();

        assertThat(archiver.getTerminationFuture())
            .failsWithin(Duration.ofSeconds(30))
            .withThrowableThat()
            .withMessageContaining("are of cluster \"other\"");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, true"})
  void otherLogIsRefused(boolean sendsEpochIds, boolean hasNewIndexRange) throws Exception {
    ScriptedArchive run = new ScriptedArchive(null);
    ScriptedCluster other =
        run.cluster.createOtherLog(hasNewIndexRange ? IndexRanges.MIN_START_INDEX : 100);
    other.sendsEpochIds = sendsEpochIds;
    run.source = other;

    assertThatThrownBy(run::followFeed)
        .isInstanceOf(ArchiveException.class)
        .hasMessageContaining("in another log");
  }

  @Test
  void recoveryWhoseEntryHasExpiredIsContinued() throws Exception {
    ScriptedArchive run = new ScriptedArchive(null);
    run.cluster.recoverCluster(run.cluster.getLastIndex() - 1);
    long index = run.appendCommand();
    run.cluster.expireFeed();
    run.restartWriter();
    run.runSteps();

    run.verifyRestore(index, directory);
  }
}
