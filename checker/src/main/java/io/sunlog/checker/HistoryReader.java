package io.sunlog.checker;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.checker.BlockFile.Block;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Streams a history directory, decoding a bounded number of blocks ahead on other threads. The
 * iterators throw {@link UncheckedIOException} at a damaged block.
 */
final class HistoryReader {
  private static final int PREFETCHED_BLOCKS = 32;

  private final List<Block> feedBlocks;
  private final List<Block> operationBlocks = new ArrayList<>();
  private final Executor executor;

  HistoryReader(Path directory, Executor executor) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new HistoryFormatException(
          directory, Files.exists(directory) ? "is not a history directory" : "does not exist");
    }
    Path feedFile = directory.resolve(HistoryWriter.FEED_FILE_NAME);
    if (!Files.isRegularFile(feedFile)) {
      throw new HistoryFormatException(
          directory, "is not a history directory: it has no " + HistoryWriter.FEED_FILE_NAME);
    }
    feedBlocks = BlockFile.listBlocks(feedFile);
    for (Path part : listParts(directory)) {
      operationBlocks.addAll(BlockFile.listBlocks(part));
    }
    operationBlocks.sort(Comparator.comparingLong(block -> block.header().minKey()));
    this.executor = executor;
  }

  private static List<Path> listParts(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      List<Path> parts =
          files
              .filter(file -> file.toString().endsWith(HistoryWriter.PART_SUFFIX))
              // macOS writes a hidden ._NAME file beside each file that it archives.
              .filter(file -> !String.valueOf(file.getFileName()).startsWith("."))
              .sorted()
              .toList();
      if (parts.isEmpty()) {
        throw new HistoryFormatException(
            directory, "is incomplete: it has no *" + HistoryWriter.PART_SUFFIX + " file");
      }
      return parts;
    }
  }

  /** Returns the feed's entries in recorded order. The decoding threads run {@code converter}. */
  <T> Iterator<T> readFeed(Function<LogEntry, T> converter) {
    Prefetcher<T> blocks =
        new Prefetcher<>(
            feedBlocks,
            block ->
                BlockFile.readRecords(block, RecordCodec.FEED).stream().map(converter).toList());
    return new Iterator<>() {
      private Iterator<T> entries = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!entries.hasNext() && blocks.hasNext()) {
          entries = blocks.takeRecords().iterator();
        }
        return entries.hasNext();
      }

      @Override
      public T next() {
        return (hasNext() ? entries : Collections.<T>emptyIterator()).next();
      }
    };
  }

  /** Returns the operations of all parts in invocation order. */
  Iterator<RoutedOperation> readOperations() {
    return new InvocationOrderMerge(
        new Prefetcher<>(
            operationBlocks,
            block -> {
              List<Operation> operations = BlockFile.readRecords(block, RecordCodec.OPERATIONS);
              operations.sort(Comparator.comparingLong(Operation::invokeNanos));
              return operations.stream().map(RoutedOperation::createFrom).toList();
            }));
  }

  private interface BlockDecoder<T> {
    List<T> decode(Block block) throws IOException;
  }

  private final class Prefetcher<T> {
    private final List<Block> blocks;
    private final BlockDecoder<T> decoder;
    private final Queue<CompletableFuture<List<T>>> futures = new ArrayDeque<>();
    private int nextIndex;

    Prefetcher(List<Block> blocks, BlockDecoder<T> decoder) {
      this.blocks = blocks;
      this.decoder = decoder;
    }

    boolean hasNext() {
      return nextIndex < blocks.size();
    }

    long getNextMinKey() {
      return blocks.get(nextIndex).header().minKey();
    }

    List<T> takeRecords() {
      while (futures.size() < PREFETCHED_BLOCKS && nextIndex + futures.size() < blocks.size()) {
        Block block = blocks.get(nextIndex + futures.size());
        futures.add(CompletableFuture.supplyAsync(() -> decodeUnchecked(block), executor));
      }
      nextIndex++;
      try {
        return futures.remove().join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof UncheckedIOException cause ? cause : e;
      }
    }

    private List<T> decodeUnchecked(Block block) {
      try {
        return decoder.decode(block);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A k-way merge that opens each sorted block when the output reaches its smallest key. */
  private static final class InvocationOrderMerge implements Iterator<RoutedOperation> {
    private final Prefetcher<RoutedOperation> blocks;
    private final Queue<Cursor> cursors =
        new PriorityQueue<>(
            (left, right) -> Long.compare(left.head.invokeNanos(), right.head.invokeNanos()));

    InvocationOrderMerge(Prefetcher<RoutedOperation> blocks) {
      this.blocks = blocks;
    }

    @Override
    public boolean hasNext() {
      return !cursors.isEmpty() || blocks.hasNext();
    }

    @Override
    public RoutedOperation next() {
      while (blocks.hasNext()
          && (cursors.isEmpty() || blocks.getNextMinKey() < cursors.element().head.invokeNanos())) {
        cursors.add(new Cursor(blocks.takeRecords().iterator()));
      }
      Cursor cursor = cursors.remove();
      RoutedOperation operation = cursor.head;
      if (cursor.tail.hasNext()) {
        cursor.head = cursor.tail.next();
        cursors.add(cursor);
      }
      return operation;
    }
  }

  private static final class Cursor {
    final Iterator<RoutedOperation> tail;
    RoutedOperation head;

    Cursor(Iterator<RoutedOperation> operations) {
      head = operations.next();
      tail = operations;
    }
  }
}
