package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WriteTraceTest {
  private static final String PROPERTY = "sunlog.traceWrites";

  @TempDir private Path directory;

  @Test
  void recordsEachStageOfAForwardedWrite() throws IOException {
    System.setProperty(PROPERTY, "true");
    List<RecordedEvent> events;
    try {
      events = recordOneWrite();
    } finally {
      System.clearProperty(PROPERTY);
    }

    long batchNumber =
        events.stream()
            .filter(event -> event.getString("stage").equals("BATCH_CLOSED"))
            .findFirst()
            .orElseThrow()
            .getLong("value");
    assertThat(events)
        .filteredOn(event -> event.getLong("value") == batchNumber)
        .extracting(event -> event.getString("stage"))
        .contains("PROPOSAL_SENT", "PROPOSAL_RECEIVED", "BATCH_APPLIED", "BATCH_DELIVERED");
    assertThat(events)
        .extracting(event -> event.getString("stage"))
        .contains(
            "APPEND_SENT",
            "APPEND_RECEIVED",
            "WRITE_SUBMITTED",
            "WRITE_COMPLETED",
            "ACKNOWLEDGEMENT_SENT",
            "ACKNOWLEDGEMENT_RECEIVED",
            "HEARTBEAT_SENT",
            "HEARTBEAT_RECEIVED",
            "STATUS");
  }

  @Test
  void recordsNothingByDefault() throws IOException {
    assertThat(recordOneWrite()).isEmpty();
  }

  private List<RecordedEvent> recordOneWrite() throws IOException {
    Path file = directory.resolve("trace.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("sunlog.WriteStage");
      recording.start();
      try (InProcessCluster cluster = new InProcessCluster(directory, 3, Limits.DEFAULT)) {
        cluster.startAllNodes();
        int gateway = (cluster.waitForLeader() + 1) % 3;
        cluster.waitUntilReady();
        cluster.addToCounter(gateway, 1);
      }
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file);
  }
}
