package io.sunlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sunlog.bench.load.ConnectionPlan.RegionClients;
import io.sunlog.bench.statistics.Latency;
import io.sunlog.bench.workload.Workload;
import io.sunlog.client.Transport;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON lines between the benchmark and a {@link LoadProcess}. The child answers an {@link
 * Assignment} with {@link Ready}. For each load it then answers a {@link Job} with {@link Ready},
 * and a {@link Start} with {@link Results}. It exits at the end of its input.
 */
final class LoadProtocol {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

  /** {@code token} is null for a cluster without TLS and tokens. */
  record Assignment(
      Transport transport,
      boolean clockTokens,
      String historyDirectory,
      long historyOffsetNanos,
      @Nullable String caFile,
      @Nullable String token,
      List<RegionClients> regions) {}

  record Ready(long nanoTime) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({@JsonSubTypes.Type(Job.class), @JsonSubTypes.Type(Start.class)})
  sealed interface Command {}

  record Job(Workload workload, String eventPrefix) implements Command {}

  /** Starts the job that has {@code eventPrefix}. */
  record Start(String eventPrefix, long clockStartNanoTime) implements Command {}

  /** {@code statistics} has the encoded statistics of each of the child's regions. */
  record Results(Map<String, byte[]> statistics, Latency lateness, long highestIndex) {}

  private final BufferedReader input;
  private final OutputStream output;

  LoadProtocol(InputStream input, OutputStream output) {
    this.input = new BufferedReader(new InputStreamReader(input, UTF_8));
    this.output = output;
  }

  void writeMessage(Record message) throws IOException {
    output.write(MAPPER.writeValueAsBytes(message));
    output.write('\n');
    output.flush();
  }

  /** Throws {@link EOFException} if the other process has closed its output. */
  <T> T readMessage(Class<T> type) throws IOException {
    String line = input.readLine();
    if (line == null) {
      throw new EOFException("expected the message " + type.getSimpleName());
    }
    return MAPPER.readValue(line, type);
  }
}
