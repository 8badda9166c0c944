package io.sunlog.bench.watch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.client.SeatStates;
import io.sunlog.client.transport.SeatEventParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.Inflater;
import java.util.zip.InflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the chunks of compressed seat streams to seat maps. Watchers that have the same map and
 * receive the same bytes share the result, so each costs a comparison and not a parse. Thread-safe.
 */
final class SeatMaps {
  static final MapState EMPTY = new MapState("", 0, "");

  private static final int GZIP_HEADER_BYTES = 10;
  private static final long MAX_CACHED_BYTES = 128L << 20;

  private final Cache<Input, Step> steps =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher(
              (Input input, Step step) -> input.chunk().remaining() + step.map().states().length())
          .concurrencyLevel(1)
          .build();

  private final Interner<MapState> maps = Interners.newWeakInterner();

  /** {@link String} caches its hash, and equal maps are one instance, so a lookup is fast. */
  record MapState(String states, long index, String resumeToken) {}

  /** {@code failure} is the response that ends the stream, or null. */
  record Step(MapState map, int snapshotCount, @Nullable Response failure) {}

  /** A buffer's own hash would take longer than the socket's read. */
  private record Input(MapState map, ByteBuffer chunk) {
    @Override
    public int hashCode() {
      CRC32C checksum = new CRC32C();
      checksum.update(chunk.duplicate());
      return map.hashCode() ^ (int) checksum.getValue();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Input input && map.equals(input.map) && chunk.equals(input.chunk);
    }
  }

  /** A replica's chunks have whole events, and do not refer to earlier ones. */
  Step applyChunk(MapState map, byte[] chunk, boolean first) throws IOException {
    int offset = first ? GZIP_HEADER_BYTES : 0;
    Input input = new Input(map, ByteBuffer.wrap(chunk, offset, chunk.length - offset));
    Step step = steps.getIfPresent(input);
    if (step == null) {
      step = parseChunk(map, chunk, offset);
      steps.put(input, step);
    }
    return step;
  }

  private Step parseChunk(MapState map, byte[] chunk, int offset) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    Inflater inflater = new Inflater(/* nowrap= */ true);
    try (OutputStream output = new InflaterOutputStream(text, inflater)) {
      output.write(chunk, offset, chunk.length - offset);
    } finally {
      inflater.end();
    }
    SeatEventParser parser = new SeatEventParser();
    parser.addBytes(text.toByteArray());
    SeatStates states = new SeatStates();
    states.applyUpdate(SeatUpdate.newBuilder().setStates(map.states()).build());
    long index = map.index();
    String token = map.resumeToken();
    int snapshotCount = 0;
    Response failure = null;
    for (Response response : parser.takeResponses()) {
      SeatUpdate update = response.getSeatUpdate();
      if (response.getOutcome() != Outcome.OUTCOME_OK) {
        failure = response;
      } else if (!update.getResumeToken().isEmpty()) {
        states.applyUpdate(update);
        snapshotCount += update.getStatesBytes().isEmpty() ? 0 : 1;
        index = response.getIndex();
        token = update.getResumeToken();
      }
    }
    return new Step(
        maps.intern(new MapState(states.getStates(), index, token)), snapshotCount, failure);
  }
}
