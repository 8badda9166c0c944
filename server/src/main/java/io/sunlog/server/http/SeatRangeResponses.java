package io.sunlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds the HTTP form of a range of seats, with an entity tag and compression. Both depend only on
 * the states, so they are the same at every replica and in every state in which those are.
 */
final class SeatRangeResponses {
  private static final int MIN_COMPRESSED_SEATS = 1000;
  private static final int MAX_CACHED_BYTES = 4 << 20;
  private static final int BYTES_PER_CACHE_ENTRY = 256;

  /** The JSON ends with the states, and then these bytes. */
  private static final byte[] JSON_END = "\"}\n".getBytes(US_ASCII);

  /**
   * A cache that revalidated a stored body would return its old staleness and clock token as new.
   */
  private static final String CACHE_HEADERS =
      "\r\ncache-control: no-store\r\nvary: accept-encoding, origin\r\netag: W/";

  /** Compressing a map takes ten times as long as the rest of its read. */
  private static final Cache<String, byte[]> COMPRESSED_STATES =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((String _, byte[] block) -> BYTES_PER_CACHE_ENTRY + block.length)
          .build();

  private SeatRangeResponses() {}

  /** Returns null unless {@code response} has a range of seats. */
  static @Nullable EncodedResponse encodeIfRange(MessageView response, HttpRequest request) {
    MessageSchema.Field rangeField = response.schema.getField(Response.SEAT_RANGE_FIELD_NUMBER);
    if (response.findValue(rangeField) == MessageView.ABSENT) {
      return null;
    }
    MessageView range = response.readMessage(rangeField, response.findValue(rangeField));
    int offset = range.findValue(range.schema.getField(SeatRange.STATES_FIELD_NUMBER));
    int seatCount = range.readLength(offset);
    String tag =
        "\""
            + Hashing.murmur3_128().hashBytes(range.bytes, range.getContentStart(offset), seatCount)
            + "\"";
    if (matchesTag(request, tag)) {
      return EncodedResponse.createWithoutContent(
          "HTTP/1.1 304 Not Modified" + CACHE_HEADERS + tag);
    }
    byte[] json = JsonResponseWriter.encodeResponse(response);
    boolean compressed = seatCount >= MIN_COMPRESSED_SEATS && Gzip.isAcceptedBy(request);
    String head =
        "HTTP/1.1 200 OK\r\ncontent-type: application/json"
            + CACHE_HEADERS
            + tag
            + (compressed ? "\r\n" + Gzip.HEADER_LINE : "")
            + "\r\ncontent-length: ";
    return new EncodedResponse(
        head.getBytes(US_ASCII), compressed ? compressBody(json, seatCount, tag) : json);
  }

  private static boolean matchesTag(HttpRequest request, String tag) {
    String tags = request.headers().get(HttpHeaderNames.IF_NONE_MATCH);
    return tags != null && (tags.equals("*") || tags.contains(tag));
  }

  private static byte[] compressBody(byte[] json, int seatCount, String tag) {
    int statesOffset = json.length - JSON_END.length - seatCount;
    byte[] states = COMPRESSED_STATES.getIfPresent(tag);
    if (states == null) {
      states = Gzip.compressBlock(Arrays.copyOfRange(json, statesOffset, json.length));
      COMPRESSED_STATES.put(tag, states);
    }
    Gzip gzip = new Gzip();
    gzip.recordContent(json);
    return Bytes.concat(
        Gzip.copyHeader(),
        Gzip.storeBlock(Arrays.copyOf(json, statesOffset)),
        states,
        gzip.encodeTrailer());
  }
}
