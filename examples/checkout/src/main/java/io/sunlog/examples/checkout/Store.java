package io.sunlog.examples.checkout;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Durable write-once values, one file for each. A shop would use a table with a unique key. */
record Store(Path directory) {
  Optional<String> findValue(String key) throws IOException {
    Path file = directory.resolve(key);
    return Files.exists(file) ? Optional.of(Files.readString(file)) : Optional.empty();
  }

  /** Saves {@code value} unless {@code key} has one, and returns the value that it has now. */
  String saveIfAbsent(String key, String value) throws IOException {
    Path temporary = Files.createTempFile(Files.createDirectories(directory), null, null);
    Files.writeString(temporary, value, WRITE, SYNC);
    try {
      Files.createLink(directory.resolve(key), temporary);
    } catch (FileAlreadyExistsException expected) {
      // The first value stays.
    }
    Files.delete(temporary);
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
    return findValue(key).orElseThrow();
  }
}
