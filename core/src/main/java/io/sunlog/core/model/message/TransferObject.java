package io.sunlog.core.model.message;

import io.sunlog.core.model.log.FeedExtent;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.support.Wire;
import io.sunlog.core.tuning.ReadStrategy;
import org.jspecify.annotations.Nullable;

/** What a {@link Message.Fetch} asks for. Its offsets count bytes, unless it says otherwise. */
public sealed interface TransferObject {
  /**
   * The committed entries, whose offsets are their indexes. A source that has compacted them offers
   * a {@link SnapshotFile}.
   *
   * @param initialIndex a fetch of this index also gets an offer if the snapshot is far smaller
   */
  record CommittedLog(long initialIndex) implements TransferObject {}

  /**
   * A snapshot's content as one data file.
   *
   * @param term the source's at its offer
   * @param lastEntryDigest null if the source does not know it
   */
  record SnapshotFile(
      long term, SnapshotDescriptor snapshot, @Wire.Fixed @Nullable Long lastEntryDigest)
      implements TransferObject {}

  /** Where the source stores each range of a {@link SnapshotFile}. Later snapshots share those. */
  record SnapshotLayout(SnapshotDescriptor snapshot) implements TransferObject {}

  /** Has no bytes. A source offers the {@link FeedPart} within it that ends at its last index. */
  record FeedGap(IndexSet.Range indexes) implements TransferObject {}

  record FeedPart(FeedExtent extent) implements TransferObject {}

  /** Records for a reader, in the encoding of {@link io.sunlog.core.model.log.FeedPageCodec}. */
  record FeedPage(
      @Wire.Range(min = 1) long fromIndex,
      @Wire.Range(min = 1) int maxCount,
      @Wire.Range(min = 1, max = FeedPage.MAX_BYTES) int maxBytes)
      implements TransferObject {
    /** Only a page of one record may be much larger. */
    public static final int MAX_BYTES = 256 << 10;
  }

  /** The stored bytes of one version of a paged state's unit. */
  record StateUnit(String name, long length, @Wire.Fixed long checksum) implements TransferObject {}

  /**
   * The state machine's bytes of an outcome that exceeds a message.
   *
   * @param executionId distinguishes the attempts of a query, which may have read different states
   * @param strategy null for a write
   */
  record ProxyResult(
      @Wire.Fixed long requesterBootId,
      long batchId,
      int position,
      @Wire.Fixed long executionId,
      long index,
      @Nullable ReadStrategy strategy,
      @Wire.Signed long logTimeMillis,
      @Wire.Range(min = 1) int sizeBytes)
      implements TransferObject {}
}
