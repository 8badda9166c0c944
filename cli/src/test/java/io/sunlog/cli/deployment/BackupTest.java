package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.Section;
import io.sunlog.cli.Execution;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.node.Backup;
import io.sunlog.node.BackupWriter;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores one backup, which was taken between the writes of a sale. */
@Timeout(120)
class BackupTest {
  private static final String EVENT_ID = "final";
  private static final int SEAT_COUNT = 500;

  private static Path backupFile;
  private static long acknowledgedIndex;
  private static List<String> expectedOwners;
  private static Result<OrderResult> lastOldOrder;

  @TempDir Path directory;

  @BeforeAll
  static void backUpDuringSale(@TempDir Path sourceDirectory) throws Exception {
    backupFile = sourceDirectory.resolve("sale.backup");
    try (TestDeployment source = new TestDeployment(sourceDirectory, 3)) {
      source.writeFiles("");
      startServers(source, 3);
      SunlogClient client = source.connectAdmin(Transport.STREAM);
      var event = CreateEventRequest.newBuilder().setEventId(EVENT_ID);
      event.addSections(Section.newBuilder().setName("floor").setSeats(SEAT_COUNT));
      client.getInventory().createEvent(event.build()).getValueOrThrow();
      for (int count = 0; count < 20; count++) {
        var hold = CreateHoldRequest.newBuilder().setEventId(EVENT_ID).setBuyer("b" + count);
        client.getInventory().createHold(hold.setCount(2).build()).getValueOrThrow();
        acknowledgedIndex = createOrder(client).getIndex();
      }
      AtomicBoolean stopped = new AtomicBoolean();
      var load = CompletableFuture.runAsync(() -> orderAndRefund(client, stopped));
      Execution backup = executeBackup(source, backupFile);
      stopped.set(true);
      load.join();
      assertThat(backup.error()).isEmpty();
      lastOldOrder = createOrder(client);
      expectedOwners = replayFeed(client, Backup.readFile(backupFile).image().index());
      assertThat(executeBackup(source, backupFile).error()).contains("already exists");
    }
  }

  @Test
  void restoredClusterMatchesTheLogAndReissuesNoId() throws Exception {
    assertThat(Backup.readFile(backupFile).image().index())
        .isBetween(acknowledgedIndex, lastOldOrder.getIndex() - 1);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backupFile)))
        .isEqualTo("rw-------");
    Path secondBackupFile = directory.resolve("second.backup");
    long newOrderIndex;
    try (TestDeployment restored = createDeployment("second", 3)) {
      assertThat(executeRestore(restored, 1, backupFile).error()).isEmpty();
      startServers(restored, 3);
      for (int replica = 0; replica < 3; replica++) {
        SunlogClient client =
            restored.connectClient(replica, Transport.STREAM, restored.readCredentials("admin"));
        assertThat(readOwners(client)).isEqualTo(expectedOwners);
        // A learner proxies those reads, and knows of the restore only after its catch-up.
        assertThat(client.waitUntilReady(Duration.ofSeconds(60))).isTrue();
        assertThat(client.getAdmin().getStatus().get().getValueOrThrow().getRestored()).isTrue();
      }
      SunlogClient client = restored.connectAdmin(Transport.HTTP);
      // Running clients follow only a restored cluster to a new id.
      assertThat(client.getAdmin().getStatus().get().getValueOrThrow().getRestored()).isTrue();
      assertThat(
              client
                  .getDefaultSession()
                  .executeRequest(lastOldOrder.request())
                  .join()
                  .response()
                  .getMessage())
          .contains("was not issued by this cluster");
      Result<OrderResult> order = createOrder(client);
      newOrderIndex = order.getIndex();
      assertThat(order.getValueOrThrow().getOrderId()).isEqualTo("o" + newOrderIndex);
      assertThat(newOrderIndex).isBetween(lastOldOrder.getIndex() + 1_000_000_000_000L, 1L << 53);
      assertThat(executeBackup(restored, secondBackupFile).error()).isEmpty();
    }
    // Neither the same backup nor a later one leads to the indexes of an earlier restore.
    List<Long> usedIndexes = new ArrayList<>(List.of(lastOldOrder.getIndex(), newOrderIndex));
    for (Path file : List.of(backupFile, secondBackupFile)) {
      try (TestDeployment next = createDeployment("from-" + file.getFileName(), 1)) {
        assertThat(executeRestore(next, 0, file).error()).isEmpty();
        next.startServer(0);
        long index = createOrder(next.connectAdmin(Transport.STREAM)).getIndex();
        assertThat(index).isLessThan(1L << 53);
        assertThat(usedIndexes).allMatch(used -> Math.abs(index - used) > 1000);
        usedIndexes.add(index);
      }
    }
  }

  @Test
  void damagedBackupIsRefusedAndChangesNothing() throws IOException {
    byte[] valid = Files.readAllBytes(backupFile);
    try (TestDeployment target = createDeployment("second", 1)) {
      for (int length : new int[] {8, 30, valid.length / 2, valid.length - 1, valid.length + 1}) {
        assertRefused(target, Arrays.copyOf(valid, length), "is truncated or corrupt");
      }
      for (int offset : new int[] {9, 30, valid.length / 2, valid.length - 1}) {
        assertRefused(target, flipBit(valid, offset), "is truncated or corrupt");
      }
      assertRefused(target, new byte[0], "is not a sunlog backup");
      assertRefused(target, flipBit(valid, 7), "has format version 6; expected version 1 to 4");
    }
  }

  @Test
  void malformedInventoryWithAValidDigestIsRefused() throws IOException {
    Snapshot valid = Backup.readFile(backupFile).image().stateMachine();
    Snapshot withTrailingByte =
        output -> {
          valid.writeTo(output);
          output.writeByte(0);
        };
    try (TestDeployment target = createDeployment("second", 1)) {
      for (Snapshot state :
          List.<Snapshot>of(_ -> {}, output -> output.writeLong(-1), withTrailingByte)) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        BackupWriter.startFile(
                new Backup("test", Instant.EPOCH, new StateImage(1, 0, 1, state), null), content)
            .finishFile();
        assertRefused(target, content.toByteArray(), "has a state that cannot be restored");
      }
    }
  }

  @Test
  void unsuitableTargetIsRefused() throws IOException {
    try (TestDeployment sameId = createDeployment("test", 1);
        TestDeployment target = createDeployment("second", 1)) {
      assertRefused(sameId, Files.readAllBytes(backupFile), "needs a new cluster_id");

      NodeConfiguration node = target.loadConfiguration(0).node();
      Files.writeString(Files.createDirectories(node.dataDirectory()).resolve("notes"), "text");
      assertThat(executeRestore(target, 0, backupFile).error())
          .contains("is not empty: it contains notes");
      assertThat(node.dataDirectory().toFile().list()).containsExactly("notes");
    }
  }

  private void assertRefused(TestDeployment target, byte[] content, String expectedMessage)
      throws IOException {
    Execution restore = executeRestore(target, 0, Files.write(directory.resolve("input"), content));
    assertThat(restore.error()).contains(expectedMessage);
    assertThat(restore.exitCode()).isOne();
    assertThat(target.loadConfiguration(0).node().dataDirectory()).doesNotExist();
  }

  private static byte[] flipBit(byte[] content, int offset) {
    byte[] copy = content.clone();
    copy[offset] ^= 2;
    return copy;
  }

  private TestDeployment createDeployment(String clusterId, int replicaCount) throws IOException {
    TestDeployment deployment = new TestDeployment(directory.resolve(clusterId), replicaCount);
    String document =
        deployment.formatDocument().replace("cluster_id: test", "cluster_id: " + clusterId);
    assertThat(deployment.executeInit(document).error()).isEmpty();
    return deployment;
  }

  private static void startServers(TestDeployment deployment, int count) throws IOException {
    for (int replica = 0; replica < count; replica++) {
      deployment.startServer(replica);
    }
  }

  private static Execution executeBackup(TestDeployment deployment, Path file) {
    return Execution.executeCommand(
        "backup",
        file.toString(),
        "--endpoints=" + deployment.getAddress(2, Transport.STREAM),
        "--ca-file=" + deployment.getCaFile(),
        "--token-file=" + deployment.getTokenFile("admin"));
  }

  private static Execution executeRestore(TestDeployment deployment, int replica, Path file) {
    return Execution.executeCommand(
        "restore",
        file.toString(),
        "--config=" + deployment.getReplicaFile(replica, "sunlog.yaml"));
  }

  private static Result<OrderResult> createOrder(SunlogClient client) {
    var order = CreateOrderRequest.newBuilder().setEventId(EVENT_ID).setBuyer("ada").setCount(3);
    return client.getInventory().createOrder(order.build());
  }

  /** Every write changes a seat's owner, so each index has a state of its own. */
  private static void orderAndRefund(SunlogClient client, AtomicBoolean stopped) {
    String previousId = createOrder(client).getValueOrThrow().getOrderId();
    while (!stopped.get()) {
      String orderId = createOrder(client).getValueOrThrow().getOrderId();
      client.getInventory().refundOrder(EVENT_ID, previousId, "ada").getValueOrThrow();
      previousId = orderId;
    }
  }

  /** Returns each seat's hold or order id after {@code lastIndex}, from the logged results. */
  private static List<String> replayFeed(SunlogClient client, long lastIndex)
      throws InterruptedException {
    List<String> owners = new ArrayList<>(Collections.nCopies(SEAT_COUNT, ""));
    try (ChangeFeed feed = client.openChangeFeed(1)) {
      while (feed.getNextIndex() <= lastIndex) {
        for (LogEntry entry : feed.pollEntries(Duration.ofSeconds(1))) {
          if (entry.getIndex() <= lastIndex) {
            Response result = entry.getWrite().getResult();
            var hold = result.getHoldResult();
            hold.getSeatsList().forEach(seat -> owners.set(seat, hold.getHoldId()));
            var order = result.getOrderResult();
            order.getSeatsList().forEach(seat -> owners.set(seat, order.getOrderId()));
            Collections.replaceAll(
                owners, entry.getWrite().getRequest().getRefundOrder().getOrderId(), "");
          }
        }
      }
    }
    assertThat(owners).filteredOn(owner -> !owner.isEmpty()).hasSizeGreaterThanOrEqualTo(100);
    return owners;
  }

  private static List<String> readOwners(SunlogClient client) {
    List<CompletableFuture<Result<Seat>>> reads =
        IntStream.range(0, SEAT_COUNT)
            .mapToObj(seat -> client.getAsyncInventory().getSeat(EVENT_ID, seat))
            .toList();
    return reads.stream()
        .map(read -> read.join().getValueOrThrow())
        .map(seat -> seat.getHoldId() + seat.getOrderId())
        .toList();
  }
}
