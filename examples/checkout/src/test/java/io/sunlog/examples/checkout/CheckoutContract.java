package io.sunlog.examples.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.OpenEventRequest;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.TransferOrderRequest;
import io.sunlog.client.Inventory;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.Backup;
import io.sunlog.node.NodeBuilder;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.Restorer;
import io.sunlog.node.transport.LoopbackAddresses;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Runs a checkout program against a real server, and sends it SIGKILL between its steps. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class CheckoutContract {
  private static final String BUYER = "ada";

  @TempDir private static Path directory;
  static TestServer server;
  static SunlogClient client;
  private static Inventory inventory;
  private static int clusterCount;

  /** The id of both the test's event and its checkout. */
  private String id;

  private String card = "visa";
  private String silentEndpoints = "";
  private String buyer = BUYER;
  private final List<TestServer> peers = new ArrayList<>();

  abstract List<String> getCommand();

  /** Returns the argument ENDPOINTS: {@code silentEndpoints}, and then the server's. */
  abstract String formatEndpoints(String silentEndpoints);

  @BeforeAll
  static void startFirstServer() throws IOException {
    startServer(createConfiguration());
  }

  /** Returns the only replica of a new cluster. */
  private static NodeConfiguration createConfiguration() {
    String clusterId = "test-" + ++clusterCount;
    return new NodeBuilder(clusterId, "only", directory.resolve(clusterId))
        .addReplica("only", "local", "127.0.0.1", 0)
        .setPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES)
        .buildConfiguration();
  }

  private static void startServer(NodeConfiguration configuration) throws IOException {
    server = TestServer.startServer(configuration);
    client = SunlogClient.connect(server.endpoint());
    inventory = client.getInventory();
  }

  @AfterAll
  static void stopServer() {
    client.close();
    server.close();
  }

  @BeforeEach
  void prepareEvent(TestInfo test) {
    id = test.getTestMethod().orElseThrow().getName();
    createEvent();
  }

  private void createEvent() {
    var section = Section.newBuilder().setName("floor").setSeats(100);
    inventory
        .createEvent(CreateEventRequest.newBuilder().setEventId(id).addSections(section).build())
        .getValueOrThrow();
  }

  @Test
  void rejectsAnUndecodableBuyer() throws Exception {
    // Only a shell can pass a byte that is invalid in this JVM's own encoding.
    String script = "LC_ALL=C exec \"$@\" \"$(printf 'Jos\\351')\" 2 visa";
    List<String> command = new ArrayList<>(List.of("sh", "-c", script, "sh"));
    command.addAll(getCommand());
    command.addAll(List.of(formatEndpoints(""), directory.toString(), id, id));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("character encoding");
    assertThat(process.waitFor()).isEqualTo(2);
    assertSeatCounts(0, 0);
  }

  /** A locale with another encoding decodes the same bytes as another buyer. */
  @Test
  void rejectsARerunWithAnotherBuyer() throws Exception {
    String orderId = killAfterStep("purchase");

    buyer = "other";
    assertThat(killAfterStep("invalid argument:")).contains("buyer 'ada'", "buyer 'other'");

    buyer = BUYER;
    assertThat(killAfterStep("done")).isEqualTo(orderId);
  }

  @Test
  void buysOnceWhenKilledAfterEachStep() throws Exception {
    killAfterStep("client");
    killAfterStep("saved client");
    assertSeatCounts(0, 0);
    String holdId = killAfterStep("hold");
    killAfterStep("saved hold");
    assertThat(readSavedValue("hold")).isEqualTo(holdId);
    assertThat(getPaymentFile("charge")).doesNotExist();
    killAfterStep("charge");
    assertSeatCounts(2, 0);
    String orderId = killAfterStep("purchase");
    assertThat(killAfterStep("result")).isEqualTo(orderId);
    killAfterStep("saved result");

    assertThat(killAfterStep("done")).isEqualTo(orderId);
    assertPaidOrder(orderId);
  }

  @Test
  void buysAlthoughTheFirstRegionIsSilent() throws Exception {
    InetAddress loopback = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    try (var first = new ServerSocket(0, 8, loopback);
        var second = new ServerSocket(0, 8, loopback)) {
      silentEndpoints =
          "127.0.0.1:" + first.getLocalPort() + ",127.0.0.1:" + second.getLocalPort() + ",";

      assertPaidOrder(killAfterStep("done"));
    }
  }

  @Test
  void refundsWhenTheHoldIsGoneAfterACrash() throws Exception {
    killAfterStep("charge");
    inventory.releaseHold(id, readSavedValue("hold"), BUYER).getValueOrThrow();
    killAfterStep("refund");

    assertThat(killAfterStep("done")).isEqualTo("failed: hold_not_found");
    assertSeatCounts(0, 0);
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void usesTheOrderThatAnotherSessionPurchasedWithItsPayment() throws Exception {
    killAfterStep("charge");
    String orderId = purchaseInAnotherSession(id);

    assertThat(killAfterStep("done")).isEqualTo(orderId);
    assertPaidOrder(orderId);
  }

  /** WRONG-325. The rerun follows the removal of the transferred order too. */
  @Test
  void keepsTheChargeOfATransferredOrder() throws Exception {
    killAfterStep("charge");
    String orderId = purchaseInAnotherSession(id);
    String transferredId = transferOrder(orderId, "bo");

    assertThat(killAfterStep("done")).isEqualTo(orderId);
    assertPaidOrder(transferredId);

    inventory.refundOrder(id, transferredId, "bo").getValueOrThrow();
    assertThat(killAfterStep("done")).isEqualTo(orderId);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void usesAReissuedOrder() throws Exception {
    killAfterStep("charge");
    String reissuedId = transferOrder(purchaseInAnotherSession(id), BUYER);

    assertThat(killAfterStep("done")).isEqualTo(reissuedId);
    assertPaidOrder(reissuedId);
  }

  @Test
  void keepsTheChargeOfATransferThatHasLeftTheFeed() throws Exception {
    String transferredId = transferOrder(killAfterStep("purchase"), "bo");
    restoreBackup(takeBackup());

    assertThat(killAfterStep("done")).isEqualTo("missing: " + transferredId);
    assertPaidOrder(transferredId);
  }

  @Test
  void reportsATransferredOrderThatARestoreBringsBackAfterTheRefund() throws Exception {
    Backup withoutOrder = takeBackup();
    String transferredId = transferOrder(killAfterStep("purchase"), "bo");
    Backup withOrder = takeBackup();
    restoreBackup(withoutOrder);
    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    restoreBackup(withOrder);

    assertThat(killAfterStep("done")).isEqualTo("missing: " + transferredId);
  }

  /** WRONG-486. */
  @Test
  void cancelsTheBuyersPartOfATransferThatARestoreBringsBackAfterTheRefund() throws Exception {
    Backup withoutOrder = takeBackup();
    var transfer =
        TransferOrderRequest.newBuilder()
            .setEventId(id)
            .setOrderId(killAfterStep("purchase"))
            .setBuyer(BUYER)
            .setToBuyer("bo")
            .setSeats(SeatList.newBuilder().addNumbers(1));
    String transferredId = inventory.transferOrder(transfer.build()).getValueOrThrow().getOrderId();
    Backup withOrders = takeBackup();
    restoreBackup(withoutOrder);
    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    restoreBackup(withOrders);

    assertThat(killAfterStep("done")).isEqualTo("missing: " + transferredId);
    assertSeatCounts(0, 1);
    assertThat(inventory.getSeat(id, 1).getValueOrThrow().getOrderId()).isEqualTo(transferredId);
  }

  /** WRONG-326. */
  @Test
  void refundsALostOrderThatATransactionCreated() throws Exception {
    Backup withoutHold = takeBackup();
    killAfterStep("charge");
    var open = Request.newBuilder().setOpenEvent(OpenEventRequest.newBuilder().setEventId(id));
    var purchase = Request.newBuilder().setPurchaseHold(createPurchase(id));
    inventory.executeTransaction(List.of(open.build(), purchase.build())).getValueOrThrow();
    assertThat(killAfterStep("done")).endsWith("-1");
    restoreBackup(withoutHold);

    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void refundsOnlyItsChargeWhenAnotherPaymentPurchasedTheHold() throws Exception {
    killAfterStep("charge");
    purchaseInAnotherSession("another payment");

    assertThat(killAfterStep("done")).isEqualTo("failed: hold_not_found");
    assertSeatCounts(0, 2);
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void findsItsOrderAfterTheSessionExpired() throws Exception {
    String orderId = killAfterStep("purchase");
    expireResults();

    assertThat(killAfterStep("done")).isEqualTo(orderId);
    assertPaidOrder(orderId);
  }

  @Test
  void refundsWhenTheSessionExpiredBeforeThePurchase() throws Exception {
    killAfterStep("charge");
    expireResults();

    assertThat(killAfterStep("done")).isEqualTo("failed: session_expired");
    assertSeatCounts(0, 0);
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void releasesTheHoldWhenTheCardIsDeclined() throws Exception {
    card = "declined";

    assertThat(killAfterStep("done")).isEqualTo("failed: card_declined");
    assertSeatCounts(0, 0);
  }

  @Test
  void chargesNothingAfterARestoreBeforeTheHold() throws Exception {
    killAfterStep("saved client");
    restoreBackup(takeBackup());

    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    assertSeatCounts(0, 0);
    assertThat(getPaymentFile("charge")).doesNotExist();
  }

  @Test
  void refundsAfterARestoreBetweenTheChargeAndThePurchase() throws Exception {
    killAfterStep("charge");
    restoreBackup(takeBackup());
    killAfterStep("saved failure");

    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    assertSeatCounts(0, 0);
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void findsItsOrderAfterARestore() throws Exception {
    String orderId = killAfterStep("purchase");
    restoreBackup(takeBackup());

    assertThat(killAfterStep("done")).isEqualTo(orderId);
    assertPaidOrder(orderId);
  }

  @Test
  void refundsALostOrderAndCancelsItIfALaterRestoreContainsIt() throws Exception {
    Backup withoutOrder = takeBackup();
    assertPaidOrder(killAfterStep("done"));
    Backup withOrder = takeBackup();

    for (Backup backup : List.of(withoutOrder, withOrder)) {
      restoreBackup(backup);
      assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
      assertSeatCounts(0, 0);
      assertThat(getPaymentFile("refund")).exists();
    }
  }

  @Test
  void refundsWhenARestoreLostTheEvent() throws Exception {
    inventory.deleteEvent(id).getValueOrThrow();
    Backup withoutEvent = takeBackup();
    createEvent();
    killAfterStep("purchase");
    restoreBackup(withoutEvent);

    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void releasesTheSurvivingHoldOfALostOrder() throws Exception {
    restoreHoldOfCompletedCheckout();
    killAfterStep("refund");

    assertSeatCounts(0, 0);
    assertThat(getPaymentFile("refund")).exists();
  }

  /** No hold survives, so the inventory is the same as after a refund by the shop. */
  @Test
  void refundsACompletedCheckoutWhoseOrderAndSessionAreGone() throws Throwable {
    runAfterRecovery("saved client", 0, this::assertRefundAfterRecovery);
  }

  @Test
  void refundsACompletedCheckoutWhoseOrderARecoveryLost() throws Throwable {
    runAfterRecovery("charge", 2, this::assertRefundAfterRecovery);
  }

  private void assertRefundAfterRecovery() throws Exception {
    assertThat(killAfterStep("done")).isEqualTo("failed: session_expired");
    assertSeatCounts(0, 0);
    assertThat(inventory.releaseHold(id, readSavedValue("hold"), BUYER))
        .isInstanceOf(Result.Rejected.class);
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void doesNotRefundAReplacementThatTheShopRefundedAfterARecovery() throws Throwable {
    runAfterRecovery(
        "charge",
        2,
        () -> {
          String orderId = purchaseInAnotherSession(id);
          inventory.refundOrder(id, orderId, BUYER).getValueOrThrow();

          assertThat(killAfterStep("done")).isEqualTo(orderId);
          assertThat(getPaymentFile("refund")).doesNotExist();
        });
  }

  @Test
  void doesNotRefundAReplacementThatTheRetentionHasDeleted() throws Throwable {
    runAfterRecovery(
        "charge",
        2,
        () -> {
          String orderId = purchaseInAnotherSession(id);
          inventory.refundOrder(id, orderId, BUYER).getValueOrThrow();
          var read = ReadLogRequest.newBuilder().setFrom(Long.parseLong(orderId.substring(1)));
          while (!inventory.readLog(read.setLimit(1).build()).getReason().equals("log_compacted")) {
            inventory.appendRecord(ByteString.copyFrom(new byte[60_000])).getValueOrThrow();
          }

          assertThat(killAfterStep("done")).isEqualTo("missing: " + readSavedValue("result"));
          assertThat(getPaymentFile("refund")).doesNotExist();
        });
  }

  /**
   * Completes the checkout, and runs {@code assertions} after a recovery to the state at {@code
   * lastKeptStep}, which has {@code heldCount} held seats.
   */
  private void runAfterRecovery(String lastKeptStep, int heldCount, Executable assertions)
      throws Throwable {
    String clusterId = "test-" + ++clusterCount;
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(3);
    try {
      restartReplicas(clusterId, addresses, "first", peers);
      createEvent();
      killAfterStep(lastKeptStep);
      assertSeatCounts(heldCount, 0);
      // Only replica 0 keeps a directory, which ends before the purchase.
      stopServer();
      copyDirectory(
          directory.resolve(clusterId + "-first-0"), directory.resolve(clusterId + "-second-0"));
      startServer(createReplicaConfiguration(clusterId, addresses, "first", 0));
      assertThat(client.waitUntilReady(Duration.ofMinutes(1))).isTrue();
      assertPaidOrder(killAfterStep("done"));
      restartReplicas(clusterId, addresses, "second", peers);
      while (client.getAdmin().recoverCluster(true).join() instanceof Result.Invalid) {
        Thread.sleep(100);
      }
      assertThat(client.waitUntilReady(Duration.ofMinutes(1))).isTrue();
      assertSeatCounts(heldCount, 0);

      assertions.execute();
    } finally {
      peers.forEach(TestServer::close);
      stopServer();
      startFirstServer();
    }
  }

  /** The second restore has deleted the entries that could show a replacement. */
  @Test
  void reportsAnOrderAsMissingThatTheRestoreBeforeTheLastLost() throws Exception {
    Backup withoutOrder = takeBackup();
    String orderId = killAfterStep("done");
    restoreBackup(withoutOrder);
    restoreBackup(takeBackup());

    assertThat(killAfterStep("done")).isEqualTo("missing: " + orderId);
    assertSeatCounts(0, 0);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void refundsAnOrderOfASiblingRestoreWithHigherIndexes() throws Exception {
    assertRefundAfterSiblingRestore(true);
  }

  @Test
  void refundsAnOrderOfASiblingRestoreWithLowerIndexes() throws Exception {
    assertRefundAfterSiblingRestore(false);
  }

  /** Restores one backup twice, and loses the cluster that has made the sale. */
  private void assertRefundAfterSiblingRestore(boolean isSiblingHigher) throws Exception {
    // After the restores of other tests, the sibling could have forked before the feed's start.
    stopServer();
    startFirstServer();
    createEvent();
    Backup withoutOrder = takeBackup();
    var configurations = new TreeMap<Long, NodeConfiguration>();
    for (int count = 0; count < 2; count++) {
      NodeConfiguration configuration = createConfiguration();
      configurations.put(Restorer.restoreBackup(withoutOrder, configuration), configuration);
    }
    var ordered = isSiblingHigher ? configurations.descendingMap() : configurations;
    stopServer();
    startServer(ordered.firstEntry().getValue());
    assertPaidOrder(killAfterStep("done"));
    stopServer();
    startServer(ordered.lastEntry().getValue());

    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void reportsAnOrderAsMissingThatARestoreWithoutLostAfterLost() throws Exception {
    Backup withoutOrder = takeBackup();
    String orderId = killAfterStep("done");
    restoreWithoutLostAfter(withoutOrder);

    assertThat(killAfterStep("done")).isEqualTo("missing: " + orderId);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void doesNotRefundARemovedOrderAfterARestoreWithoutLostAfter() throws Exception {
    String orderId = killAfterStep("done");
    inventory.refundOrder(id, orderId, BUYER).getValueOrThrow();
    restoreWithoutLostAfter(takeBackup());

    assertThat(killAfterStep("done")).isEqualTo("missing: " + orderId);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void doesNotRefundAnOrderThatTheShopRefunded() throws Exception {
    String orderId = killAfterStep("done");
    inventory.refundOrder(id, orderId, BUYER).getValueOrThrow();
    expireResults();
    assertThat(killAfterStep("done")).isEqualTo(orderId);

    restoreBackup(takeBackup());
    assertThat(killAfterStep("done")).isEqualTo("missing: " + orderId);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void doesNotRefundAnOrderOfADeletedEvent() throws Exception {
    String orderId = killAfterStep("done");
    inventory.forceDeleteEvent(id).getValueOrThrow();
    restoreBackup(takeBackup());

    assertThat(killAfterStep("done")).isEqualTo("missing: " + orderId);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void doesNotRefundTheReplacementOfALostOrder() throws Exception {
    restoreHoldOfCompletedCheckout();
    String orderId = purchaseInAnotherSession(id);
    assertThat(killAfterStep("done")).isEqualTo(orderId);
    inventory.forceDeleteEvent(id).getValueOrThrow();

    assertThat(killAfterStep("done")).isEqualTo(orderId);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void doesNotRefundAReplacementThatWasRemovedBeforeAnyRerun() throws Exception {
    restoreHoldOfCompletedCheckout();
    // The replacement is not on the feed's first page.
    Stream.generate(() -> client.getAsyncInventory().openEvent(id))
        .limit(1100)
        .toList()
        .forEach(result -> result.join().getValueOrThrow());
    String orderId = purchaseInAnotherSession(id);
    inventory.forceDeleteEvent(id).getValueOrThrow();

    assertThat(killAfterStep("done")).isEqualTo(orderId);
    restoreBackup(takeBackup());
    assertThat(killAfterStep("done")).isEqualTo("missing: " + orderId);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void doesNotRefundARemovedReplacementThatWasOrderedWithoutAHold() throws Exception {
    Backup withoutHold = takeBackup();
    assertPaidOrder(killAfterStep("done"));
    restoreBackup(withoutHold);
    var order =
        CreateOrderRequest.newBuilder()
            .setEventId(id)
            .setBuyer(BUYER)
            .setCount(2)
            .setPaymentReference(id);
    String orderId = inventory.createOrder(order.build()).getValueOrThrow().getOrderId();
    inventory.forceDeleteEvent(id).getValueOrThrow();

    assertThat(killAfterStep("done")).isEqualTo(orderId);
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  @Test
  void refundsALostOrderWhosePaymentReferenceAnotherBuyerUsed() throws Exception {
    Backup withoutHold = takeBackup();
    assertPaidOrder(killAfterStep("done"));
    restoreBackup(withoutHold);
    String otherBuyer = "other-" + BUYER;
    var order = CreateOrderRequest.newBuilder().setEventId(id).setBuyer(otherBuyer).setCount(1);
    inventory.createOrder(order.setPaymentReference(id).build()).getValueOrThrow();
    var hold = CreateHoldRequest.newBuilder().setEventId(id).setBuyer(otherBuyer).setCount(1);
    var purchase =
        PurchaseHoldRequest.newBuilder()
            .setEventId(id)
            .setBuyer(otherBuyer)
            .setHoldId(inventory.createHold(hold.build()).getValueOrThrow().getHoldId())
            .setPaymentReference(id);
    inventory.purchaseHold(purchase.build()).getValueOrThrow();

    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    assertSeatCounts(0, 2);
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void refundsALostOrderWhoseHoldAnotherPaymentPurchased() throws Exception {
    restoreHoldOfCompletedCheckout();
    purchaseInAnotherSession("another payment");
    assertThatThrownBy(() -> purchaseInAnotherSession(id)).hasMessageContaining("hold_not_found");

    assertThat(killAfterStep("done")).isEqualTo("failed: invalid_client_id");
    assertSeatCounts(0, 2);
    assertThat(getPaymentFile("refund")).exists();
  }

  @Test
  void doesNotRefundARemovedReplacementThatHasLeftTheFeed() throws Exception {
    restoreHoldOfCompletedCheckout();
    inventory.refundOrder(id, purchaseInAnotherSession(id), BUYER).getValueOrThrow();
    restoreBackup(takeBackup());

    assertThat(killAfterStep("done")).isEqualTo("missing: " + readSavedValue("result"));
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  /** Completes the checkout, and restores a backup that has its hold instead of its order. */
  private void restoreHoldOfCompletedCheckout() throws Exception {
    killAfterStep("charge");
    Backup withHold = takeBackup();
    assertPaidOrder(killAfterStep("done"));
    restoreBackup(withHold);
  }

  /** Replaces the running replicas with three on the directories of {@code generation}. */
  private static void restartReplicas(
      String clusterId,
      List<InetSocketAddress> addresses,
      String generation,
      List<TestServer> peers)
      throws IOException {
    stopServer();
    peers.forEach(TestServer::close);
    peers.clear();
    startServer(createReplicaConfiguration(clusterId, addresses, generation, 0));
    for (int replica = 1; replica < addresses.size(); replica++) {
      peers.add(
          TestServer.startServer(
              createReplicaConfiguration(clusterId, addresses, generation, replica)));
    }
  }

  private static NodeConfiguration createReplicaConfiguration(
      String clusterId, List<InetSocketAddress> addresses, String generation, int self) {
    Path dataDirectory = directory.resolve(clusterId + "-" + generation + "-" + self);
    var builder = new NodeBuilder(clusterId, "replica-" + self, dataDirectory);
    for (int replica = 0; replica < addresses.size(); replica++) {
      builder.addReplica(
          "replica-" + replica, "local", "127.0.0.1", addresses.get(replica).getPort());
    }
    builder.setFeedRetention(1 << 20, Duration.ofDays(1));
    return builder.buildConfiguration();
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  private String purchaseInAnotherSession(String paymentReference) throws IOException {
    return inventory.purchaseHold(createPurchase(paymentReference)).getValueOrThrow().getOrderId();
  }

  private PurchaseHoldRequest createPurchase(String paymentReference) throws IOException {
    return PurchaseHoldRequest.newBuilder()
        .setEventId(id)
        .setBuyer(BUYER)
        .setHoldId(readSavedValue("hold"))
        .setPaymentReference(paymentReference)
        .build();
  }

  private String transferOrder(String orderId, String toBuyer) {
    var transfer =
        TransferOrderRequest.newBuilder()
            .setEventId(id)
            .setOrderId(orderId)
            .setBuyer(BUYER)
            .setToBuyer(toBuyer);
    return inventory.transferOrder(transfer.build()).getValueOrThrow().getOrderId();
  }

  private static Backup takeBackup() throws IOException, InterruptedException {
    Path file = Files.createTempFile(directory, null, ".backup");
    try (OutputStream output = Files.newOutputStream(file)) {
      client.getAdmin().writeBackup(output);
    }
    return Backup.readFile(file);
  }

  /** Replaces the cluster with one that starts from {@code backup}. */
  private static void restoreBackup(Backup backup) throws IOException {
    stopServer();
    NodeConfiguration configuration = createConfiguration();
    Restorer.restoreBackup(backup, configuration);
    startServer(configuration);
  }

  /** Imitates e15b2a44: no existing index gets {@code lost_after}. */
  private static void restoreWithoutLostAfter(Backup backup) throws IOException {
    var image =
        new StateImage(
            client.getAdmin().getStatus().join().getValueOrThrow().getLastIndex() + 1000,
            backup.image().logTimeMillis(),
            backup.image().version(),
            backup.image().stateMachine());
    restoreBackup(new Backup(backup.clusterId(), backup.creationTime(), image, null));
  }

  /** Runs the checkout until it prints {@code step}, and returns the rest of that line. */
  private String killAfterStep(String step) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(getCommand());
    command.addAll(
        List.of(
            formatEndpoints(silentEndpoints),
            directory.toString(),
            id,
            id,
            buyer,
            "2",
            card,
            "--step"));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> lines = new ArrayList<>();
    try {
      for (String line; (line = process.inputReader(UTF_8).readLine()) != null; ) {
        if (line.startsWith(step)) {
          return line.substring(step.length()).trim();
        }
        lines.add(line);
        if (line.matches("(client|hold|charge|purchase|refund|result|failure|saved) .*")) {
          process.outputWriter(UTF_8).append('\n').flush();
        }
      }
      throw new AssertionError("expected the step " + step + " in the output " + lines);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Moves the session's window past the checkout's sequences. */
  private void expireResults() throws IOException {
    inventory
        .withIdentity(readSavedValue("client"), 2L * WriteIdentity.SESSION_WINDOW)
        .openEvent(id)
        .getValueOrThrow();
  }

  private void assertPaidOrder(String orderId) {
    assertSeatCounts(0, 2);
    assertThat(inventory.getOrder(id, orderId).getValueOrThrow().getPaymentReference())
        .isEqualTo(id);
    assertThat(getPaymentFile("charge")).hasContent("approved");
    assertThat(getPaymentFile("refund")).doesNotExist();
  }

  private void assertSeatCounts(int heldCount, int soldCount) {
    assertThat(inventory.getEvent(id).getValueOrThrow())
        .returns(heldCount, EventSummary::getHeld)
        .returns(soldCount, EventSummary::getSold);
  }

  private String readSavedValue(String name) throws IOException {
    return Files.readString(directory.resolve("checkouts/" + id + "." + name));
  }

  private Path getPaymentFile(String operation) {
    return directory.resolve("payments/" + id + "." + operation);
  }
}
