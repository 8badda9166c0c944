package io.sunlog.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Response;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HistoryFileTest {
  @TempDir Path directory;

  /** Writes the operations to two parts, from several threads and so in no particular order. */
  private void writeHistory(RandomHistory history) throws IOException {
    try (HistoryWriter<Operation> even = HistoryWriter.createPart(directory, "even");
        HistoryWriter<Operation> odd = HistoryWriter.createPart(directory, "odd");
        HistoryWriter<LogEntry> feed = HistoryWriter.createFeed(directory)) {
      history.operations.parallelStream()
          .forEach(operation -> (operation.invokeNanos() % 2 == 0 ? even : odd).append(operation));
      history.feed.forEach(feed::append);
    }
  }

  private void assertFormatError(Path path, String expectedMessage) {
    assertThatThrownBy(() -> HistoryChecker.checkHistory(path, CheckOptions.DEFAULT))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void readsManyBlocksBackInInvocationOrder() throws IOException {
    RandomHistory history = new RandomHistory(1, 40_000, 3);
    writeHistory(history);
    assertThat(BlockFile.listBlocks(directory.resolve("odd.operations"))).hasSizeGreaterThan(3);

    List<Operation> actual = new ArrayList<>();
    new HistoryReader(directory, Runnable::run)
        .readOperations()
        .forEachRemaining(routed -> actual.add(routed.operation()));
    history.operations.sort(Comparator.comparingLong(Operation::invokeNanos));
    assertThat(actual).isEqualTo(history.operations);
    CheckResult result = HistoryChecker.checkHistory(directory, CheckOptions.DEFAULT);
    assertThat(result.violations()).isEmpty();
    assertThat(result)
        .isEqualTo(
            HistoryChecker.checkHistory(history.operations, history.feed, CheckOptions.DEFAULT));
  }

  @Test
  void storesASharedResponseOnceInEachBlock() throws IOException {
    Response first = Response.newBuilder().setMessage("a".repeat(50_000)).build();
    Response second = Response.newBuilder().setMessage("b".repeat(50_000)).build();
    List<Response> expected = new ArrayList<>();
    try (var part = HistoryWriter.createEncodedPart(directory, "part")) {
      for (Response response : List.of(first, second, first)) {
        ByteString encoded = response.toByteString();
        for (int count = 0; count < 5000; count++) {
          part.append(new EncodedOperation(ByteString.EMPTY, encoded, count, count));
          expected.add(response);
        }
      }
    }

    List<BlockFile.Block> blocks = BlockFile.listBlocks(directory.resolve("part.operations"));
    List<Response> actual = new ArrayList<>();
    for (BlockFile.Block block : blocks) {
      BlockFile.readRecords(block, RecordCodec.OPERATIONS)
          .forEach(operation -> actual.add(operation.response()));
    }
    assertThat(blocks).hasSizeBetween(2, 5);
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void refusesTruncatedAndDamagedFiles() throws IOException {
    writeHistory(new RandomHistory(2, 50, 1));
    Path file = directory.resolve("feed.log");
    byte[] original = Files.readAllBytes(file);
    for (int length :
        List.of(0, 10, 30, 100, original.length - BlockHeader.BYTES, original.length - 1)) {
      Files.write(file, Arrays.copyOf(original, length));
      assertFormatError(directory, "feed.log is truncated");
    }
    for (int offset : List.of(25, original.length / 2, original.length - 1)) {
      byte[] damaged = original.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      assertFormatError(directory, "feed.log is damaged");
    }
    original[BlockHeader.FILE_HEADER_BYTES - 1] = 3;
    Files.write(file, original);
    assertFormatError(directory, "has format version 3");
  }

  @Test
  void refusesOtherFilesAndIncompleteDirectories() throws IOException {
    assertFormatError(directory.resolve("absent"), "does not exist");
    assertFormatError(directory, "it has no feed.log");
    HistoryWriter.createFeed(directory).close();
    assertFormatError(directory, "it has no *.operations file");
    Path foreignFile = Files.writeString(directory.resolve("a.operations"), "{\"json\": true}");
    assertFormatError(directory, "a.operations is not a sunlog history file");
    assertFormatError(foreignFile, "is not a history directory");
  }

  @Test
  void writerRefusesExistingPartsAndBadNames() throws IOException {
    HistoryWriter.createPart(directory, "a").close();
    assertThatThrownBy(() -> HistoryWriter.createPart(directory, "a"))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThatThrownBy(() -> HistoryWriter.createPart(directory, "a/b"))
        .hasMessageContaining("partName 'a/b'");
  }
}
