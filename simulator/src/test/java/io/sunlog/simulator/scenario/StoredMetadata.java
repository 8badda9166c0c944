package io.sunlog.simulator.scenario;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.state.Metadata;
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

/** Gives a stopped replica the metadata that an earlier release would have left. */
final class StoredMetadata {
  private StoredMetadata() {}

  static void editMetadata(SimulatedCluster cluster, int replica, Consumer<Metadata> edit)
      throws IOException {
    try (Storage storage =
        Storage.open(
            cluster.getReplica(replica).getFileSystem(),
            new StorageIdentity("simulation", cluster.getMembership().getId(replica)),
            new StorageOptions(
                4096, 4096, Long.MAX_VALUE, Duration.ofDays(1), InstantSource.fixed(Instant.EPOCH)),
            _ -> {})) {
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
}
