package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.Row;
import io.sunlog.api.v1.Section;
import io.sunlog.client.SunlogClient;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.Backup;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** OTHER-440. */
@Timeout(120)
final class BackupBesideBaseTest {
  @TempDir Path directory;

  @Test
  void backupUsesAnotherFollowerThanTheOneThatSendsABase() throws Exception {
    try (ServerCluster cluster = new ServerCluster("source", 3, directory)) {
      cluster.startCluster();
      SunlogClient client = cluster.getClient();
      long index = createEvents(client);
      Path file = directory.resolve("backup");

      // The base has about 4 MiB, and takes a second for each.
      try (InputStream base = new ClusterSource(client, 1).openBase(Set.of());
          OutputStream output = Files.newOutputStream(file)) {
        assertThat(base.read()).isNotNegative();
        assertThat(client.getAdmin().writeBackup(output)).isGreaterThanOrEqualTo(index);
      }

      assertThat(Backup.readFile(file, new InventoryFactory()).image().index())
          .isGreaterThanOrEqualTo(index);
    }
  }

  /** Returns the index of the last one. */
  private static long createEvents(SunlogClient client) {
    Random random = new Random(1);
    long index = 0;
    for (int event = 0; event < 12; event++) {
      Section.Builder section = Section.newBuilder().setName("floor");
      for (int row = 0; row < 20; row++) {
        Row.Builder seats = section.addRowsBuilder().setName("row-" + row).setSeats(1000);
        random.longs(1000).mapToObj(HexFormat.of()::toHexDigits).forEach(seats::addLabels);
      }
      var request = CreateEventRequest.newBuilder().setEventId("e" + event).addSections(section);
      var result = client.getInventory().createEvent(request.build());
      result.getValueOrThrow();
      index = result.getIndex();
    }
    return index;
  }
}
