package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;

import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Scripts in which all three holders of a sale crash, and only tokyo-1 knows seoul-1's last mark.
 */
abstract class CrashedHoldersScenario extends RollbackScenario {
  /** The disk of seoul-1 before the sale. */
  MemoryFileSystem backup;

  long saleIndex;

  /** Afterwards all links are healed. */
  void sellSeatAndKillHolders() {
    backup = getReplica(SEOUL).copyDisk();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    network.cutLink(TOKYO_2, SEOUL);
    saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofMillis(500));
    network.healAllLinks();
  }

  static void deleteIdentity(MemoryFileSystem fileSystem) {
    try {
      fileSystem.deleteFile("identity");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
