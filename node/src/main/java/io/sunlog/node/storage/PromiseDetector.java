package io.sunlog.node.storage;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.state.Metadata;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the metadata after which a start can vote, or acknowledge as a voter. A flagged or
 * copied directory does neither until its promotion, or its vote in a unanimous election, is
 * durable.
 */
final class PromiseDetector {
  private final long initialUnanimousVoteTerm;

  PromiseDetector(byte @Nullable [] recoveredMetadata) {
    Metadata metadata = recoveredMetadata == null ? null : tryDecodeMetadata(recoveredMetadata);
    initialUnanimousVoteTerm = metadata == null ? 0 : metadata.getUnanimousVoteTerm();
  }

  /**
   * Undecodable bytes exclude no promise. The storage accepts them, and the replica reports them.
   */
  boolean permitsPromise(DiskRequest.Write write) {
    byte[] encodedMetadata = write.metadata();
    if (encodedMetadata == null) {
      return false;
    }
    Metadata metadata = tryDecodeMetadata(encodedMetadata);
    return metadata == null
        || !(metadata.isFlagged() || metadata.isCopied())
        || metadata.getStartMark() == null
        || metadata.getUnanimousVoteTerm() != initialUnanimousVoteTerm;
  }

  static @Nullable Metadata tryDecodeMetadata(byte[] encodedMetadata) {
    try {
      return Metadata.decodeMetadata(encodedMetadata);
    } catch (IllegalStateException | NegativeArraySizeException e) {
      return null;
    }
  }
}
