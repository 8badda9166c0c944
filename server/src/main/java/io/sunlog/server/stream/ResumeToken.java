package io.sunlog.server.stream;

import io.sunlog.inventory.Limits;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A position in a seat stream.
 *
 * @param logTag distinguishes the log from one that has replaced it at the same address. It is
 *     empty if the client has sent only an index, such as that of a read
 */
public record ResumeToken(long index, String logTag) {
  static final ResumeToken NONE = new ResumeToken(0, "");

  private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18})(?:-([0-9a-f]{1,16}))?");

  /** Throws {@link IllegalArgumentException} unless {@code text} is a token, an index or empty. */
  public static ResumeToken parseToken(String text) {
    if (text.isEmpty()) {
      return NONE;
    }
    Matcher token = FORMAT.matcher(text);
    if (!token.matches()) {
      throw new IllegalArgumentException(
          "Last-Event-ID or resume_token must be an id from a seat stream, or a log index, but is "
              + Limits.quoteText(text));
    }
    return new ResumeToken(
        Long.parseLong(token.group(1)), Objects.requireNonNullElse(token.group(2), ""));
  }

  public ResumeToken withIndex(long otherIndex) {
    return new ResumeToken(otherIndex, logTag);
  }

  public String formatToken() {
    return index + "-" + logTag;
  }
}
