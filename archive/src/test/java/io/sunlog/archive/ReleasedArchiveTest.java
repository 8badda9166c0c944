package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.archive.store.DirectoryStore;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.storage.RuntimeDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Archives of format 1, which the processes of the release 1b393998 wrote. Each fixture also has
 * the data directories of the three replicas, and {@code orders.txt}, where a line has the ids of
 * all orders after one sale. "recovered" has lost two sales, and "malformed" has the headers of
 * LOSS-307. Never write them again.
 */
@Timeout(240)
final class ReleasedArchiveTest {
  @TempDir Path directory;

  /** The watermarks of an earlier run would show the fixtures' directories as a rollback. */
  @BeforeAll
  static void replaceRuntimeDirectory() throws IOException {
    Path parent = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "runtime-");
    System.setProperty(RuntimeDirectory.PROPERTY_NAME, parent.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ordinary", "recovered", "malformed"})
  void archiveRestoresWholeAndIsContinued(String name) throws Exception {
    extractFixture(name);
    ObjectStore store = new DirectoryStore(directory.resolve("archive"));
    List<List<String>> sales =
        Files.readAllLines(directory.resolve("orders.txt")).stream()
            .map(line -> List.of(line.split(" ", -1)))
            .toList();
    ArchiveReader released = ArchiveReader.open(store);
    assertThat(released.verifyObjects()).isEmpty();
    for (ArchiveReader.Range range : released.listRanges()) {
      assertThat(released.findIndex(range.lastTime())).isEqualTo(range.lastIndex());
    }
    assertThat(restoreOrders(store, released.getLastIndex())).isEqualTo(sales.getLast());

    List<String> orderIds = new ArrayList<>(sales.getLast());
    long index;
    try (ServerCluster cluster = ServerCluster.openDirectories("test", directory)) {
      cluster.startCluster();
      try (Archiver archiver = cluster.startArchiver(store)) {
        var order = CreateOrderRequest.newBuilder().setEventId("gig").setBuyer("ada").addSeats(999);
        Response sale = executeRequest(cluster, Request.newBuilder().setCreateOrder(order));
        orderIds.add(sale.getOrderResult().getOrderId());
        index = sale.getIndex();
        Conditions.waitForIndex(archiver, index);
        assertThat(archiver.isDamaged()).isFalse();
      }
    }

    ArchiveReader continued = ArchiveReader.open(store);
    assertThat(continued.verifyObjects()).isEmpty();
    assertThat(continued.listRanges()).hasSameSizeAs(released.listRanges());
    assertThat(restoreOrders(store, index)).isEqualTo(orderIds);
    // In "recovered" these are a kept sale, a lost one, and the first after the recovery.
    for (int slot = 0; slot < Math.min(5, sales.size()); slot += slot == 0 ? 3 : 1) {
      long saleIndex = Long.parseLong(sales.get(slot).getLast().substring(1));
      index = Math.max(saleIndex, released.listRanges().getFirst().firstIndex());
      assertThat(restoreOrders(store, index)).isEqualTo(sales.get(slot));
    }
  }

  private List<String> restoreOrders(ObjectStore store, long index) throws IOException {
    try (ServerCluster restored = new ServerCluster("restored", 1, directory)) {
      ArchiveReader.open(store)
          .restoreIndex(index, restored.getConfiguration(0), new InventoryFactory());
      restored.startCluster();
      var orders = ListOrdersRequest.newBuilder().setEventId("gig").setBuyer("ada").setLimit(100);
      return restored
          .sendRequest(Request.newBuilder().setListOrders(orders).build())
          .join()
          .getOrderPage()
          .getOrdersList()
          .stream()
          .map(Order::getOrderId)
          .sorted(Comparator.comparingLong(id -> Long.parseLong(id.substring(1))))
          .toList();
    }
  }

  private static Response executeRequest(ServerCluster cluster, Request.Builder request) {
    return cluster
        .getClient()
        .getDefaultSession()
        .executeRequest(request.build())
        .join()
        .getValueOrThrow();
  }

  private void extractFixture(String name) throws IOException {
    Path fixture = Path.of("src/test/resources/fixtures/released-1b393998-" + name + ".zip");
    try (ZipInputStream input = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }
}
