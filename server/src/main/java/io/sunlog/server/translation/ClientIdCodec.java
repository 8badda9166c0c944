package io.sunlog.server.translation;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.inventory.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The text form of a {@link ClientId}: base64url of a version byte, the id, and a checksum that
 * also covers the cluster id. The checksum catches mistakes; it is not authentication.
 */
public final class ClientIdCodec {
  private static final byte VERSION = 1;
  private static final int CHECKED_BYTES = 1 + 2 * Long.BYTES;
  private static final int TOTAL_BYTES = CHECKED_BYTES + Integer.BYTES;

  private final byte[] clusterId;
  private final Supplier<@Nullable String> formerClusterId;

  public ClientIdCodec(String clusterId) {
    this(clusterId, () -> null);
  }

  /**
   * Also accepts the ids of {@code formerClusterId}. They are all older than the restored log, so
   * they can only fetch a kept result.
   */
  public ClientIdCodec(String clusterId, Supplier<@Nullable String> formerClusterId) {
    this.formerClusterId = formerClusterId;
    this.clusterId = clusterId.getBytes(StandardCharsets.UTF_8);
  }

  public String formatClientId(ClientId id) {
    return new String(encodeClientId(id), StandardCharsets.ISO_8859_1);
  }

  /** Returns the ASCII bytes of {@link #formatClientId}. */
  byte[] encodeClientId(ClientId id) {
    ByteBuffer buffer = ByteBuffer.allocate(TOTAL_BYTES);
    buffer.put(VERSION).putLong(id.issueIndex()).putLong(id.randomBits());
    buffer.putInt(computeChecksum(clusterId, buffer));
    return Base64.getUrlEncoder().encode(buffer.array());
  }

  /** Throws {@link InvalidRequestException} unless this cluster issued {@code text}. */
  public ClientId parseClientId(String text) {
    ByteBuffer buffer;
    try {
      buffer = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException notBase64) {
      throw createException(text);
    }
    if (buffer.capacity() != TOTAL_BYTES
        || buffer.get() != VERSION
        || !(hasChecksum(clusterId, buffer) || isFormerId(buffer))) {
      throw createException(text);
    }
    return new ClientId(buffer.getLong(), buffer.getLong());
  }

  private boolean isFormerId(ByteBuffer buffer) {
    String formerId = formerClusterId.get();
    return formerId != null && hasChecksum(formerId.getBytes(StandardCharsets.UTF_8), buffer);
  }

  private static boolean hasChecksum(byte[] clusterId, ByteBuffer buffer) {
    return buffer.getInt(CHECKED_BYTES) == computeChecksum(clusterId, buffer);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Both callers create the buffer over a whole array.
  private static int computeChecksum(byte[] clusterId, ByteBuffer buffer) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterId);
    checksum.update(buffer.array(), 0, CHECKED_BYTES);
    return (int) checksum.getValue();
  }

  private static InvalidRequestException createException(String text) {
    return new InvalidRequestException(
        Responses.INVALID_CLIENT_ID,
        "client_id "
            + Limits.quoteText(text)
            + " was not issued by this cluster; get one from POST /v1/clients or CreateClient");
  }
}
