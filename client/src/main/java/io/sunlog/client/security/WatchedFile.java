package io.sunlog.client.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parsed content of a file, which is read again if it was last read a second ago or more. */
final class WatchedFile<T> implements Supplier<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(WatchedFile.class);
  private static final long READ_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  interface Parser<T> {
    T parseContent(byte[] content) throws IOException;
  }

  private final Path file;
  private final Parser<T> parser;
  private byte[] content;
  private T value;
  private long readNanos = System.nanoTime();

  WatchedFile(Path file, Parser<T> parser) throws IOException {
    this.file = file;
    this.parser = parser;
    content = Files.readAllBytes(file);
    value = parser.parseContent(content);
  }

  /** Returns the latest valid content. */
  @Override
  public synchronized T get() {
    if (System.nanoTime() - readNanos >= READ_INTERVAL_NANOS) {
      readNanos = System.nanoTime();
      try {
        byte[] newContent = Files.readAllBytes(file);
        if (!Arrays.equals(newContent, content)) {
          content = newContent;
          value = parser.parseContent(newContent);
        }
      } catch (IOException e) {
        LOGGER.warn("Cannot reload {}; its former content stays in use: {}", file, e.toString());
      }
    }
    return value;
  }
}
