package io.sunlog.core.model.message;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.model.support.Wire;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What the sender has seen of one start of the receiver. A receiver that does not remember all of
 * it was reverted with its memory.
 *
 * @param bootId that start of the receiver
 * @param mark the latest mark that it has sent
 * @param answeredSentNanos the {@code sentNanos} of the sender's first and last heartbeat that it
 *     has answered, or no element
 * @param entries digests of entries that its log should have, if it has their positions
 */
public record PeerEvidence(
    @Wire.Fixed long bootId,
    DurableWatermark mark,
    @Wire.Size(max = 2) @Wire.Fixed List<Long> answeredSentNanos,
    @Wire.Size(max = 2) List<EntryDigest> entries) {
  /** The first 64 bits of the SHA-256 of the entry that contains {@code position}. */
  public record EntryDigest(LogPosition position, @Wire.Fixed long digest) {
    public static EntryDigest computeDigest(LogPosition position, LogEntry entry) {
      byte[] hash = Digests.createSha256().digest(entry.getEncoded());
      return new EntryDigest(position, ByteBuffer.wrap(hash).getLong());
    }
  }
}
