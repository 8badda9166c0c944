package io.sunlog.core.transfer;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedPageCodec;
import io.sunlog.core.model.message.TransferObject.FeedPage;
import io.sunlog.core.model.quorum.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads records that this replica's feed lacks from the nearest peer that stores them. */
final class RemoteFeedReads {
  private static final int MAX_PENDING_READS = 256;

  /** Reads of the same page share their {@code download}. */
  private record Read(FeedPage page, Download download, Consumer<List<AppliedEntry>> callback) {}

  private final PeerFeeds peerFeeds;
  private final Downloader downloader;
  private final List<Read> reads = new ArrayList<>();

  RemoteFeedReads(PeerFeeds peerFeeds, Downloader downloader) {
    this.peerFeeds = peerFeeds;
    this.downloader = downloader;
  }

  void startRead(
      long fromIndex, int maxCount, int maxBytes, Consumer<List<AppliedEntry>> callback) {
    if (reads.size() >= MAX_PENDING_READS) {
      callback.accept(List.of());
      return;
    }
    FeedPage page =
        new FeedPage(fromIndex, Math.max(1, maxCount), Math.clamp(maxBytes, 1, FeedPage.MAX_BYTES));
    Download download =
        reads.stream()
            .filter(read -> read.page().equals(page))
            .map(Read::download)
            .findAny()
            .orElseGet(
                () ->
                    downloader.startDownload(
                        page, peerFeeds.selectSource(fromIndex), Download.Priority.URGENT));
    reads.add(new Read(page, download, callback));
  }

  /** Completes the reads whose pages have arrived. */
  void flush() {
    reads.removeIf(
        read -> {
          byte[] page = read.download().pollContent();
          return page != null
              && completeRead(read, FeedPageCodec.decodePage(page, read.page().fromIndex()));
        });
  }

  /**
   * Ends the reads that timed out or that {@code coverage} now answers. The others continue at
   * their offsets with any source, and fail if the sources' encodings of the page differ.
   */
  void advanceTime(FeedCoverage coverage) {
    flush();
    reads.removeIf(
        read ->
            (read.download().getIdleNanos() >= Download.FAILURE_NANOS
                    || !coverage.getGaps().containsIndex(read.page().fromIndex()))
                && completeRead(read, List.of()));
    for (Read read : reads) {
      Download download = read.download();
      if (download.isStalled()) {
        peerFeeds.recordFailure(download.getSource());
      }
      if (download.isStalled() || download.getSource() == Membership.NO_REPLICA) {
        download.switchSource(peerFeeds.selectSource(read.page().fromIndex()));
      }
    }
  }

  private static boolean completeRead(Read read, List<AppliedEntry> records) {
    read.download().cancel();
    read.callback().accept(records);
    return true;
  }
}
