package io.sunlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.Backup;
import io.sunlog.node.BackupWriter;
import io.sunlog.node.FeedPage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a backup that has lost index 2, and whose cluster recovered at index 100 after index 3. */
class BackupFeedTest {

  private Path file;
  private String backupOption;

  @BeforeEach
  void writeBackup(@TempDir Path directory) throws IOException {
    Payload noOp = new Payload.NoOp(0);
    var payloads = new TreeMap<>(Map.of(1L, noOp, 3L, noOp, 100L, new Payload.Recovery(3, 0)));
    file = directory.resolve("backup");
    backupOption = "--backup=" + file;
    writeFile(payloads);
  }

  private void writeFile(NavigableMap<Long, Payload> payloads) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      Backup backup =
          new Backup(
              "test",
              Instant.EPOCH,
              new StateImage(100, 0, 1, _ -> {}, IndexSet.ofRange(2, 2)),
              null);
      BackupWriter writer = BackupWriter.startFile(backup, output);
      writer.writeFeed(
          new Membership(List.of(new Membership.Member("a-1", "a"))),
          index -> createPage(payloads.ceilingEntry(index)),
          1);
      writer.finishFile();
    }
  }

  @Test
  void gapAtTheEndFailsAfterTheEarlierEntries() throws IOException {
    writeFile(new TreeMap<>(Map.of(1L, new Payload.NoOp(0))));

    Execution log = Execution.executeCommand("log", backupOption);
    assertThat(log.output()).startsWith("1 ").hasLineCount(1);
    assertThat(log.error()).contains("lacks the indexes 2 to 100");
    assertThat(log.exitCode()).isOne();
    assertThat(Execution.executeCommand("log", backupOption, "--limit=1").exitCode()).isZero();
  }

  @Test
  void gapFailsAfterTheEarlierEntries() {
    Execution log = Execution.executeCommand("log", backupOption);
    assertThat(log.output()).startsWith("1 ").hasLineCount(1);
    assertThat(log.error()).contains("lacks the indexes 2 to 2; --from 3");
    assertThat(log.exitCode()).isOne();
  }

  @Test
  void lostIndexIsReportedWithLostAfter() {
    Execution log = Execution.executeCommand("log", backupOption, "--from=2", "--json");
    assertThat(log.output()).contains("log_compacted").containsPattern("\"lost_after\": ?1\\b");
  }

  @Test
  void recoveryContinuesOnlyTheEntriesThatItKept() {
    Execution log = Execution.executeCommand("log", backupOption, "--from=3");
    assertThat(log.output()).hasLineCount(2).contains("recovery");
    assertThat(log.error()).isEmpty();
    assertThat(Execution.executeCommand("log", backupOption, "--from=5").error())
        .contains("entries_lost");
  }

  private static FeedPage createPage(Map.@Nullable Entry<Long, Payload> payload) {
    if (payload == null) {
      return new FeedPage(101, 100, List.of());
    }
    LogEntry entry = LogEntry.create(payload.getKey(), 1, 0, payload.getValue(), null);
    var record = new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]);
    return new FeedPage(payload.getKey(), 100, List.of(record));
  }
}
