package io.sunlog.bench.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lines of JSON between the benchmark and a watcher process. The process takes an {@link
 * Assignment} and answers with a {@link Count} of the attached watchers. It answers each {@link
 * Comparison} with a count too, or with {@link Results} if that is the last.
 */
final class WatchProtocol {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final BufferedReader input;
  private final Writer output;

  /** {@code addresses} are the replicas' HTTP addresses. {@code token} is null without TLS. */
  record Assignment(
      String eventId,
      int watcherCount,
      List<String> addresses,
      @Nullable String caFile,
      @Nullable String token) {}

  /** Asks how many watchers have the map {@code states}. */
  record Comparison(String states, boolean last) {}

  record Count(int watcherCount) {}

  /** At {@code wallTimeMillis}, watchers got the changes after {@code afterIndex}. */
  record Receipt(long afterIndex, long lastIndex, long wallTimeMillis) {}

  record Receipts(Receipt receipt, int watcherCount) {}

  record Results(
      long reconnectionCount,
      long snapshotCount,
      long receivedBytes,
      List<Receipts> receipts,
      @Nullable String lastFailure) {}

  WatchProtocol(InputStream input, OutputStream output) {
    this.input = new BufferedReader(new InputStreamReader(input, UTF_8));
    this.output = new OutputStreamWriter(output, UTF_8);
  }

  void writeMessage(Record message) throws IOException {
    output.write(MAPPER.writeValueAsString(message) + "\n");
    output.flush();
  }

  <T extends Record> T readMessage(Class<T> type) throws IOException {
    String line = input.readLine();
    if (line == null) {
      throw new EOFException("the other process of the watchers has exited");
    }
    return MAPPER.readValue(line, type);
  }
}
