package io.sunlog.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NonBlockingOutputTest {
  private static final int LINE_BYTES = 1024;
  private static final int LINE_COUNT = 4 * NonBlockingOutput.MAX_QUEUED_BYTES / LINE_BYTES;

  @Test
  @Timeout(60)
  void fullPipeBlocksNoWriterAndLosesOnlyWholeCountedLines() throws IOException {
    Pipe pipe = Pipe.open();
    CompletableFuture<Long> droppedCount = new CompletableFuture<>();
    var output =
        new NonBlockingOutput(Channels.newOutputStream(pipe.sink()), droppedCount::complete);
    output.startWriter();

    for (int index = 0; index < LINE_COUNT; index++) {
      byte[] line = new byte[LINE_BYTES];
      Arrays.fill(line, (byte) index);
      output.write(line);
    }
    output.awaitEmptyQueue(Duration.ofMillis(10));
    assertThat(droppedCount).isNotDone();

    var _ = droppedCount.thenRun(() -> closeSink(pipe));
    int readCount = 0;
    try (InputStream input = Channels.newInputStream(pipe.source())) {
      for (byte[] line = input.readNBytes(LINE_BYTES);
          line.length > 0;
          line = input.readNBytes(LINE_BYTES)) {
        assertThat(line).hasSize(LINE_BYTES).containsOnly(line[0]);
        readCount++;
      }
    }
    assertThat(droppedCount.join()).isPositive().isEqualTo(LINE_COUNT - readCount);
  }

  private static void closeSink(Pipe pipe) {
    try {
      pipe.sink().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
