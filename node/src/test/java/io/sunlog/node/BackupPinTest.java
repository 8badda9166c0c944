package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** CRASH-356: a capture kept the files of all later snapshots. */
@Timeout(120)
final class BackupPinTest {
  @TempDir Path directory;

  @Test
  void captureThatIsBeingWrittenKeepsNoLaterFile() throws IOException {
    try (InProcessCluster cluster = startCluster()) {
      CapturedState state = cluster.getNode(0).captureAppliedState().join();

      state
          .content()
          .writeTo(
              new DataOutputStream(
                  new OutputStream() {
                    private boolean started;

                    @Override
                    public void write(int value) throws IOException {
                      if (!started) {
                        started = true;
                        assertLaterFileIsDeleted(cluster);
                      }
                    }
                  }));
    }
  }

  @Test
  void captureWhoseCallerHasLeftKeepsNoFile() throws IOException {
    try (InProcessCluster cluster = startCluster()) {
      CompletableFuture<CapturedState> capture = cluster.getNode(0).captureAppliedState();
      while (!capture.cancel(false)) {
        capture.join().content().writeTo(new DataOutputStream(OutputStream.nullOutputStream()));
        capture = cluster.getNode(0).captureAppliedState();
      }

      assertLaterFileIsDeleted(cluster);
    }
  }

  private InProcessCluster startCluster() throws IOException {
    InProcessCluster cluster =
        new InProcessCluster(directory, 1, InProcessCluster.BACKGROUND_LIMITS);
    cluster.startAllNodes();
    cluster.addToCounter(0, 1);
    return cluster;
  }

  /** Each snapshot replaces all parts, and deletes files before the next one is saved. */
  private void assertLaterFileIsDeleted(InProcessCluster cluster) throws IOException {
    while (listDataFiles().noneMatch(name -> name.endsWith("03") || name.endsWith("04"))) {
      cluster.addToCounter(0, 1);
    }
    assertThat(listDataFiles()).noneMatch(name -> name.endsWith("01"));
  }

  private Stream<String> listDataFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory.resolve("replica-0"))) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> name.startsWith("snapshot-data-"))
          .toList()
          .stream();
    }
  }
}
