package io.sunlog.node.archive;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.BackupFormat;
import io.sunlog.node.CapturedState;
import io.sunlog.node.FeedPage;
import io.sunlog.node.FeedUnavailableException;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.StateMachineGuard;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.archive.ArchiveStreams.BaseStart;
import io.sunlog.node.archive.ArchiveStreams.Checkpoint;
import io.sunlog.node.archive.ArchiveStreams.Chunk;
import io.sunlog.node.archive.ArchiveStreams.Origin;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Writes a running replica's {@link ArchiveStreams}. Its methods block, and are thread-safe. */
public final class ArchiveSender {
  private static final long CHECKPOINT_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** After this time another replica is probably more current. */
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CAPTURE_TIMEOUT = Duration.ofSeconds(30);
  private static final int PAGE_RECORDS = 10_000;
  private static final int PAGE_BYTES = 256 << 10;
  private static final int BUFFER_BYTES = 64 << 10;

  /** A chunk that is not sent is read at this multiple of the transfer's rate. */
  private static final int READ_RATE_FACTOR = 8;

  private final SunlogNode node;
  private final Origin origin;

  public ArchiveSender(
      SunlogNode node, NodeConfiguration configuration, StateMachineFactory factory) {
    this.node = node;
    origin =
        new Origin(
            configuration.clusterId(),
            StateMachineGuard.getValidName(factory),
            configuration.membership(),
            List.of());
  }

  /**
   * Writes the replica's present state without the bytes of {@code knownChunks}, and returns its
   * index.
   *
   * @param bytesPerSecond the limit of the transfer, which only {@code destination} enforces
   * @throws CompletionException if the capture fails
   */
  public long sendBase(Set<ChunkHash> knownChunks, long bytesPerSecond, OutputStream destination)
      throws IOException {
    CapturedState state =
        node.captureAppliedState().orTimeout(CAPTURE_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    DataOutputStream output = startStream(destination);
    new BaseStart(state.position(), System.currentTimeMillis()).writeTo(output);
    Chunker chunker =
        new Chunker(
            (bytes, length) -> {
              ChunkHash hash = ChunkHash.computeHash(bytes, length);
              boolean known = knownChunks.contains(hash);
              new Chunk(hash, length, known ? null : bytes).writeTo(output);
              output.flush();
              if (known) {
                LockSupport.parkNanos((long) (1e9 * length / READ_RATE_FACTOR / bytesPerSecond));
              }
            });
    state.content().writeTo(new DataOutputStream(chunker));
    chunker.finishChunks();
    Chunk.writeEnd(output);
    output.flush();
    return state.position().index();
  }

  /**
   * Writes the records that the cluster keeps from {@code fromIndex} on, or from the latest one for
   * 0. It ends only with an exception, such as when the replica loses its leader.
   */
  public long sendFeed(long fromIndex, OutputStream destination) throws IOException {
    long streamStartNanos = System.nanoTime();
    DataOutputStream output = startStream(destination);
    long nextIndex = fromIndex;
    while (true) {
      long startNanos = System.nanoTime();
      long wallTimeMillis = System.currentTimeMillis();
      CompletableFuture<Outcome> barrier = new CompletableFuture<>();
      node.submit(new Request.ReadBarrier(), barrier::complete);
      long barrierIndex;
      do {
        barrierIndex = pollBarrier(barrier, startNanos);
        nextIndex = nextIndex == 0 ? Math.max(0, barrierIndex) : nextIndex;
        if (nextIndex > 0 && nextIndex <= node.getLastFeedIndex()) {
          nextIndex = sendPage(nextIndex, output);
        } else if (barrierIndex < 0) {
          output.flush();
          LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
      } while (barrierIndex < 0 || (nextIndex > 0 && nextIndex <= barrierIndex));
      output.writeByte(BackupFormat.END_OF_FEED);
      new Checkpoint(barrierIndex, startNanos - streamStartNanos, wallTimeMillis).writeTo(output);
      output.flush();
      LockSupport.parkNanos(startNanos + CHECKPOINT_INTERVAL_NANOS - System.nanoTime());
    }
  }

  private DataOutputStream startStream(OutputStream destination) throws IOException {
    var output = new DataOutputStream(new BufferedOutputStream(destination, BUFFER_BYTES));
    origin.withEpochIds(waitForEpochIds()).writeTo(output);
    return output;
  }

  /** Returns {@link Origin#epochIds}, once an election has started this replica's epoch. */
  private List<Long> waitForEpochIds() throws FeedUnavailableException {
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < SYNC_TIMEOUT.toNanos();
        LockSupport.parkNanos(POLL_INTERVAL_NANOS)) {
      ReplicaStatus status = node.getStatus();
      Message.Heartbeat heartbeat = status.peers().get(status.self()).heartbeat();
      Epoch epoch = heartbeat == null ? Epoch.NONE : heartbeat.epoch();
      if (epoch.isAnonymous()) {
        return List.of();
      }
      if (!epoch.isNone() && (epoch.term() > 0 || status.ready())) {
        return Stream.concat(Stream.of(epoch.id()), epoch.ancestorIds().stream()).toList();
      }
    }
    throw new FeedUnavailableException("the replica has not joined a cluster");
  }

  /** Returns the index of {@code barrier} once the feed has reached it, and -1 until then. */
  private long pollBarrier(CompletableFuture<Outcome> barrier, long startNanos) throws IOException {
    if (barrier.getNow(null) instanceof Outcome.Answered answer
        && answer.index() <= node.getLastFeedIndex()) {
      return answer.index();
    }
    if (System.nanoTime() - startNanos > SYNC_TIMEOUT.toNanos()) {
      throw new FeedUnavailableException(
          "the replica's feed was not in sync with a leader for "
              + SYNC_TIMEOUT.toSeconds()
              + " s");
    }
    return -1;
  }

  /** Returns the index of the next page. */
  private long sendPage(long fromIndex, DataOutputStream output) throws IOException {
    FeedPage page = node.readFeed(fromIndex, PAGE_RECORDS, PAGE_BYTES);
    if (fromIndex < page.firstIndex()) {
      return page.firstIndex();
    }
    if (page.records().isEmpty()) {
      throw new FeedUnavailableException(fromIndex);
    }
    for (AppliedEntry record : page.records()) {
      BackupFormat.writeRecord(output, record);
    }
    return page.records().getLast().entry().getIndex() + 1;
  }
}
