package io.sunlog.archive;

import io.sunlog.node.StableApi;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a base, which is the whole state at {@code index}.
 *
 * @param segment no earlier segment has an entry after {@code index}
 * @param wallTimeMillis the writer's clock at the capture, which decides no deletion
 */
@StableApi
public record BaseId(long segment, long index, long wallTimeMillis) {
  private static final Pattern NAME_PATTERN = Pattern.compile("(\\d{12})-(\\d{1,18})-(\\d{1,18})");

  static Optional<BaseId> parseName(String name) {
    Matcher parts = NAME_PATTERN.matcher(name);
    return parts.matches()
        ? Optional.of(
            new BaseId(
                Long.parseLong(parts.group(1)),
                Long.parseLong(parts.group(2)),
                Long.parseLong(parts.group(3))))
        : Optional.empty();
  }

  String getKey() {
    return Archive.BASES + "/" + Archive.formatNumber(segment) + "-" + index + "-" + wallTimeMillis;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(segment);
    output.writeLong(index);
    output.writeLong(wallTimeMillis);
  }

  static BaseId readFrom(DataInputStream input) throws IOException {
    return new BaseId(input.readLong(), input.readLong(), input.readLong());
  }
}
