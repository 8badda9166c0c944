package io.sunlog.core.transfer;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;

/**
 * Fetches a peer's log over the control lane while the other lanes deliver nothing. A restarted
 * voter waits for as long as that lane carries the peer's replies, so the wait is then finite.
 *
 * <p>Only one fragment is in flight. TCP could join two into a packet that the link drops, and the
 * peer would then seem to have failed. See journal/hang-361-holder-behind-a-black-hole.md.
 */
final class LogFragments {
  private static final int FIRST_PROTOCOL_WITH_FRAGMENTS = 5;

  /** The delay of an ordinary fetch, and the timeout of its first request. */
  private static final long START_DELAY_NANOS =
      LogTailExchange.FETCH_DELAY_NANOS + Timeouts.RESEND_INTERVAL_NANOS;

  private final ReplicaContext context;
  private final LocalState local;
  private final LogView log;
  private final IntPredicate isNeededSource;
  private final ReplicaContext.Stopwatch sinceOtherProgress;
  private final ReplicaContext.Stopwatch sinceRequest;

  /** The start of the answer to {@link #hint}, from any peers that have the same bytes. */
  private ByteArrayOutputStream received = new ByteArrayOutputStream();

  /** Whether a fragment was requested in the present wait, which has then had its start delay. */
  private boolean started;

  private int checksum;
  private LogPosition hint = LogPosition.ORIGIN;

  /** The log's end when {@link #hint} was chosen. */
  private LogPosition logEnd = LogPosition.ORIGIN;

  /** The peers that were asked since the last fragment, or since all had been. */
  private int askedPeers = ReplicaSets.EMPTY;

  /** {@code isNeededSource} tests whether this replica waits for entries that a peer has. */
  LogFragments(ReplicaContext context, LocalState local, IntPredicate isNeededSource) {
    this.context = context;
    this.local = local;
    this.isNeededSource = isNeededSource;
    log = local.log();
    sinceOtherProgress = context.startStopwatch();
    sinceRequest = context.createStopwatch();
  }

  /** Returns the part of {@code chunk} that {@code request} asks for. */
  static Message.LogFragment createFragment(
      Message.LogFragmentRequest request, Message.LogTailChunk chunk) {
    ByteBuffer content =
        ByteBuffer.allocate(
            chunk.entries().stream()
                .mapToInt(entry -> Integer.BYTES + entry.getEncoded().length)
                .sum());
    chunk
        .entries()
        .forEach(entry -> content.putInt(entry.getEncoded().length).put(entry.getEncoded()));
    byte[] bytes = content.array();
    int start = Math.min(request.offset(), bytes.length);
    int end = Math.min(start + Message.LogFragment.MAX_BYTES, bytes.length);
    return new Message.LogFragment(
        request,
        chunk.term(),
        chunk.previous(),
        chunk.lastPosition(),
        bytes.length,
        computeChecksum(bytes),
        Arrays.copyOfRange(bytes, start, end));
  }

  /** Fragments would take bandwidth from a transfer that is only slow. */
  void recordPartialChunk() {
    started = false;
    sinceOtherProgress.restart();
  }

  void advanceTime() {
    if (!logEnd.equals(log.getLastPosition()) || local.peers().countPeers(this::isAhead) == 0) {
      resetToLogEnd();
      sinceOtherProgress.restart();
      started = started && local.peers().countPeers(this::isSource) > 0;
    } else if (hasDelayElapsed() && sinceRequest.hasElapsed(Timeouts.RESEND_INTERVAL_NANOS)) {
      if (findUnaskedSource() == Membership.NO_REPLICA) {
        askedPeers = ReplicaSets.EMPTY;
      }
      requestFragment(findUnaskedSource());
    }
  }

  /** Passes each complete chunk to {@code receiver}, and asks {@code sender} for what follows. */
  void handleFragment(
      int sender, Message.LogFragment fragment, Consumer<Message.LogTailChunk> receiver) {
    if (!fragment.request().equals(createRequest())
        || fragment.term() > local.terms().getTerm()
        || !hasDelayElapsed()) {
      return;
    }
    if (fragment.sizeBytes() == 0) {
      receiver.accept(createChunk(fragment, new byte[0]));
      return;
    }
    if (!log.contains(fragment.previous())) {
      long index = log.findLastPossibleMatch(fragment.previous());
      if (index < log.getCommitIndex() || index >= hint.index()) {
        return;
      }
      hint = log.getPosition(index);
      discardBytes();
    } else if (received.size() > 0 && fragment.checksum() != checksum) {
      discardBytes();
    } else {
      checksum = fragment.checksum();
      received.writeBytes(fragment.data());
      if (received.size() >= fragment.sizeBytes() && !completeChunk(fragment, receiver)) {
        return;
      }
    }
    askedPeers = ReplicaSets.EMPTY;
    if (isSource(sender)) {
      requestFragment(sender);
    }
  }

  /** After a catch-up from other peers, only an ordinary request's timeout must pass again. */
  private boolean hasDelayElapsed() {
    return sinceOtherProgress.hasElapsed(
        started ? Timeouts.RESEND_INTERVAL_NANOS : START_DELAY_NANOS);
  }

  /** Returns whether the log has changed. */
  private boolean completeChunk(Message.LogFragment last, Consumer<Message.LogTailChunk> receiver) {
    byte[] bytes = received.toByteArray();
    LogPosition earlierEnd = log.getLastPosition();
    if (computeChecksum(bytes) == checksum) {
      receiver.accept(createChunk(last, bytes));
    }
    resetToLogEnd();
    return !earlierEnd.equals(logEnd);
  }

  private void resetToLogEnd() {
    logEnd = log.getLastPosition();
    hint = logEnd;
    discardBytes();
  }

  private void discardBytes() {
    if (received.size() > 0) {
      received = new ByteArrayOutputStream();
    }
  }

  private int findUnaskedSource() {
    return local
        .peers()
        .findNearestPeer(peer -> !ReplicaSets.contains(askedPeers, peer) && isSource(peer));
  }

  private boolean isAhead(int peer) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    return heartbeat != null && heartbeat.lastPosition().isAfter(logEnd);
  }

  private boolean isSource(int peer) {
    return local.peers().getVersions(peer).supported().protocol() >= FIRST_PROTOCOL_WITH_FRAGMENTS
        && isNeededSource.test(peer);
  }

  private void requestFragment(int peer) {
    if (peer != Membership.NO_REPLICA) {
      started = true;
      askedPeers |= ReplicaSets.of(peer);
      sinceRequest.restart();
      context.sendMessage(peer, createRequest());
    }
  }

  private Message.LogFragmentRequest createRequest() {
    return new Message.LogFragmentRequest(hint, received.size());
  }

  private static Message.LogTailChunk createChunk(Message.LogFragment last, byte[] bytes) {
    List<LogEntry> entries = new ArrayList<>();
    ByteBuffer content = ByteBuffer.wrap(bytes);
    while (content.hasRemaining()) {
      byte[] encoded = new byte[content.getInt()];
      content.get(encoded);
      entries.add(LogEntry.wrap(encoded));
    }
    return new Message.LogTailChunk(
        last.term(), last.previous(), entries, last.lastPosition(), true);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
