package io.sunlog.server.stream;

import io.sunlog.api.v1.Response;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** An OK response that is encoded once for each encoding, however many streams send it. */
public final class StreamMessage {
  private final Response response;
  private final Map<Encoding, byte[]> encodings = new ConcurrentHashMap<>(4);

  /** The wire form of an adapter. Its instances are constants. */
  public interface Encoding {
    byte[] encodeMessage(StreamMessage message);
  }

  StreamMessage(Response response) {
    this.response = response;
  }

  public Response getResponse() {
    return response;
  }

  /** Returns an array that must not change. Any thread may call it. */
  public byte[] getBytes(Encoding encoding) {
    byte[] bytes = encodings.get(encoding);
    return bytes == null ? encodeOnce(encoding) : bytes;
  }

  /** One encoding may use another, which {@code computeIfAbsent} does not allow. */
  private synchronized byte[] encodeOnce(Encoding encoding) {
    byte[] bytes = encodings.get(encoding);
    if (bytes == null) {
      bytes = encoding.encodeMessage(this);
      encodings.put(encoding, bytes);
    }
    return bytes;
  }
}
