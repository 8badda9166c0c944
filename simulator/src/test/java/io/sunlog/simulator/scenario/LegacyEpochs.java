package io.sunlog.simulator.scenario;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
import org.junit.platform.commons.support.ReflectionSupport;

/** Gives a stopped replica's disk the epoch that an earlier release would have left. */
final class LegacyEpochs {
  /** An earlier release's recovery took its term from the milliseconds since 1970. */
  private static final long RECOVERY_TERM = 1_800_000_000_000L;

  private LegacyEpochs() {}

  static void eraseEpochId(SimulatedCluster cluster, int replica) throws IOException {
    editMetadata(
        cluster,
        replica,
        metadata ->
            metadata.enterEpoch(Epoch.createRoot(Epoch.ANONYMOUS_ID, metadata.getEpoch().term())));
  }

  /** Such a recovery kept the id of the log. */
  static void recordRecovery(SimulatedCluster cluster, int replica) throws IOException {
    editMetadata(
        cluster,
        replica,
        metadata -> {
          metadata.raiseTerm(RECOVERY_TERM);
          metadata.enterEpoch(Epoch.createRoot(metadata.getEpoch().id(), RECOVERY_TERM));
        });
  }

  static void editMetadata(SimulatedCluster cluster, int replica, Consumer<Metadata> edit)
      throws IOException {
    try (Storage storage = openStorage(cluster, replica)) {
      Metadata metadata = Metadata.decodeMetadata(storage.getRecoveredState().metadata());
      edit.accept(metadata);
      Method takeChanges =
          ReflectionSupport.findMethod(Metadata.class, "takeChanges").orElseThrow();
      byte[] encoded = (byte[]) ReflectionSupport.invokeMethod(takeChanges, metadata);
      storage.execute(
          DiskRequest.Queue.LOG,
          List.of(
              new DiskRequest.Write(1, encoded, null, DiskRequest.Write.NO_TRUNCATION, List.of())),
          _ -> {});
    }
  }

  static Storage openStorage(SimulatedCluster cluster, int replica) throws IOException {
    return Storage.open(
        cluster.getReplica(replica).getFileSystem(),
        new StorageIdentity("simulation", cluster.getMembership().getId(replica)),
        new StorageOptions(
            4096, 4096, Long.MAX_VALUE, Duration.ofDays(1), InstantSource.fixed(Instant.EPOCH)),
        _ -> {});
  }
}
