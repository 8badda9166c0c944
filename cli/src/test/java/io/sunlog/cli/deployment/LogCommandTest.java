package io.sunlog.cli.deployment;

import static io.sunlog.cli.Execution.executeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Section;
import io.sunlog.cli.Execution;
import io.sunlog.client.Inventory;
import io.sunlog.client.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads a complete and a truncated history, from a replica and from its backups. */
@Timeout(120)
class LogCommandTest {
  @TempDir Path directory;
  private TestDeployment deployment;
  private Inventory inventory;
  private long refundIndex;

  @BeforeEach
  void refundAnOrder() throws IOException {
    deployment = new TestDeployment(directory, 1);
    deployment.writeFiles("settings: {log_retention: 64KiB}");
    deployment.startServer(0);
    inventory = deployment.connectAdmin(Transport.HTTP).getInventory();
    var event = CreateEventRequest.newBuilder().setEventId("gala");
    event.addSections(Section.newBuilder().setName("floor").setSeats(10));
    inventory.createEvent(event.build()).getValueOrThrow();
    var order = CreateOrderRequest.newBuilder().setEventId("gala").setBuyer("ada").setCount(2);
    String orderId = inventory.createOrder(order.build()).getValueOrThrow().getOrderId();
    refundIndex = inventory.refundOrder("gala", orderId, "ada").getIndex();
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void backupPrintsTheSameEntriesAsTheCluster() {
    Execution live = executeRemotely("log", "--json");
    String backup = createBackup("full");

    assertThat(live.error()).isEmpty();
    assertThat(live.output()).contains("refund_order", "a-1");
    assertThat(executeCommand("log", backup, "--json").output()).startsWith(live.output());
    assertThat(executeCommand("log", backup, "--event=gala"))
        .isEqualTo(executeRemotely("log", "--event=gala"));
    assertThat(executeCommand("log", backup, "--event=gala").output()).hasLineCount(3);
    assertThat(executeCommand("log", backup, "--limit=2").output()).hasLineCount(2);
    assertThat(readFirstPage().hasTruncatedBefore()).isFalse();
    assertThat(executeRemotely("status").output())
        .contains("from index 1,", "of 7d", "complete copies: 1 (1 required)")
        .doesNotContain("size-limited");
  }

  @Test
  void partialBackupReportsWhatItLacks() {
    String partial = createBackup("partial", "--feed-from=" + refundIndex);

    Execution unfiltered = executeCommand("log", partial);
    assertThat(unfiltered.output()).startsWith(refundIndex + " ").contains("refund_order");
    assertThat(unfiltered.error()).contains("incomplete: the first index kept is " + refundIndex);
    assertFailure(executeCommand("log", partial, "--event=gala"), "--from " + refundIndex);
    assertFailure(executeCommand("log", partial, "--from=1"), "log_compacted");
    assertFailure(executeCommand("log", createBackup("state", "--no-feed")), "no change feed");
  }

  @Test
  void truncatedHistoryNeverLooksComplete() throws Exception {
    TestDeployment.waitUntil(
        () -> {
          assertThat(executeRemotely("log", "append", "x".repeat(30_000)).error()).isEmpty();
          return readFirstPage().getEntries(0).getIndex() > refundIndex;
        });

    LogPage firstPage = readFirstPage();
    assertThat(firstPage.getTruncatedBefore()).isEqualTo(firstPage.getEntries(0).getIndex());
    assertThat(inventory.readLog(ReadLogRequest.newBuilder().setEvent("gala").build()).getReason())
        .isEqualTo("log_compacted");
    assertFailure(executeRemotely("log", "--event=gala"), "log_compacted");
    assertThat(executeRemotely("log", "--limit=1").error()).contains("the history is incomplete");
    assertThat(executeRemotely("status").output()).contains("size-limited");
    Path file = directory.resolve("late");
    assertFailure(executeRemotely("backup", file.toString(), "--feed-from=1"), "first index kept");
    assertThat(file).exists();
  }

  private LogPage readFirstPage() {
    return inventory.readLog(ReadLogRequest.getDefaultInstance()).getValueOrThrow();
  }

  private static void assertFailure(Execution execution, String expectedMessage) {
    assertThat(execution.error()).contains(expectedMessage);
    assertThat(execution.exitCode()).isOne();
  }

  /** Returns the option with which {@code sunlog log} reads the new backup. */
  private String createBackup(String name, String... options) {
    Path file = directory.resolve(name);
    var arguments = Stream.concat(Stream.of("backup", file.toString()), Stream.of(options));
    assertThat(executeRemotely(arguments.toArray(String[]::new)).error()).isEmpty();
    return "--backup=" + file;
  }

  private Execution executeRemotely(String... arguments) {
    Stream<String> options =
        Stream.of(
            "--endpoints=" + deployment.getAddress(0, Transport.STREAM),
            "--ca-file=" + deployment.getCaFile(),
            "--token-file=" + deployment.getTokenFile("admin"));
    return executeCommand(Stream.concat(Stream.of(arguments), options).toArray(String[]::new));
  }
}
