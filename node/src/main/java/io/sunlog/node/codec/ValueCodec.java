package io.sunlog.node.codec;

import java.util.function.BiConsumer;

/** The wire format of one type. It is stateless and thread-safe. */
record ValueCodec<T>(Class<T> type, BiConsumer<T, WireWriter> encoder, Decoder<T> decoder) {
  interface Decoder<T> {
    /** Throws {@link MalformedMessageException} for a value that is invalid in this cluster. */
    T readValue(WireReader reader, int replicaCount);
  }

  void writeValue(Object value, WireWriter writer) {
    encoder.accept(type.cast(value), writer);
  }

  T readValue(WireReader reader, int replicaCount) {
    return decoder.readValue(reader, replicaCount);
  }
}
