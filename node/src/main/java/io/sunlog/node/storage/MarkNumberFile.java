package io.sunlog.node.storage;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file in the data directory, whose name has a number. That distinguishes the {@link
 * ExternalMark}s of identity files to which the file system gives equal ids.
 */
final class MarkNumberFile {
  private static final String NAME_PREFIX = "mark-number-";
  private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "([1-9][0-9]{0,17})");

  private MarkNumberFile() {}

  /** Returns 0 if {@code dataDirectory} has no such file. */
  static long readNumber(FileSystem dataDirectory) throws IOException {
    return dataDirectory.listFiles().stream()
        .map(NAME_PATTERN::matcher)
        .filter(Matcher::matches)
        .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
        .max()
        .orElse(0);
  }

  static void incrementNumber(FileSystem dataDirectory) throws IOException {
    long number = readNumber(dataDirectory);
    dataDirectory.createFile(NAME_PREFIX + (number + 1)).close();
    dataDirectory.syncDirectory();
    dataDirectory.deleteFile(NAME_PREFIX + number);
  }
}
