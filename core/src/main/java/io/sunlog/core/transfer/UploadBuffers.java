package io.sunlog.core.transfer;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The few large objects that peers are fetching from this replica's memory. */
public final class UploadBuffers {
  private static final int MAX_BUFFER_COUNT = 8;

  private static final class Buffer {
    final int peer;
    final TransferObject object;
    final byte[] content;
    final ReplicaContext.Stopwatch sinceFetch;

    /** False if it has been sent to its end, or if storage can read it again. */
    boolean needed;

    Buffer(int peer, TransferObject object, byte[] content, ReplicaContext context) {
      this.peer = peer;
      this.object = object;
      this.content = content;
      sinceFetch = context.startStopwatch();
      needed = !(object instanceof TransferObject.FeedPage);
    }

    boolean isEvictable() {
      return !needed || sinceFetch.hasElapsed(Download.FAILURE_NANOS);
    }
  }

  private final ReplicaContext context;

  /** The least recently used comes first. */
  private final List<Buffer> buffers = new ArrayList<>();

  public UploadBuffers(ReplicaContext context) {
    this.context = context;
  }

  /** Offers {@code object} to {@code peer}, or returns false if all buffers are in use. */
  public boolean tryOffer(int peer, TransferObject object, byte[] content) {
    boolean added = tryAddBuffer(new Buffer(peer, object, content, context));
    if (added) {
      context.sendMessage(peer, new Message.Offer(object));
    }
    return added;
  }

  /** Repeats the open offers to {@code peer} that meet {@code condition}, if there are any. */
  public boolean tryRepeatOffers(int peer, Predicate<TransferObject> condition) {
    boolean repeated = false;
    for (Buffer buffer : buffers) {
      if (buffer.peer == peer && !buffer.isEvictable() && condition.test(buffer.object)) {
        context.sendMessage(peer, new Message.Offer(buffer.object));
        repeated = true;
      }
    }
    return repeated;
  }

  /** A buffer can wait behind the others for long, so they expire together. */
  public void advanceTime() {
    if (!buffers.isEmpty() && buffers.getLast().sinceFetch.hasElapsed(Uploader.RETENTION_NANOS)) {
      buffers.clear();
    }
  }

  /** Answers {@code fetch} if its object is in a buffer. */
  public boolean trySendChunk(int peer, Message.Fetch fetch) {
    for (Buffer buffer : buffers.reversed()) {
      if (buffer.peer == peer
          && buffer.object.equals(fetch.object())
          && fetch.offset() < buffer.content.length) {
        buffers.remove(buffer);
        buffers.add(buffer);
        buffer.sinceFetch.restart();
        buffer.needed &= fetch.offset() + fetch.maxBytes() < buffer.content.length;
        context.sendMessage(peer, fetch.createChunk(buffer.content));
        return true;
      }
    }
    return false;
  }

  /** Answers {@code fetch}, and keeps the {@code page} for the fetches of its remainder. */
  void sendPage(int peer, Message.Fetch fetch, byte[] page) {
    if (fetch.offset() + fetch.maxBytes() < page.length) {
      var _ = tryAddBuffer(new Buffer(peer, fetch.object(), page, context));
    }
    context.sendMessage(peer, fetch.createChunk(page));
  }

  private boolean tryAddBuffer(Buffer buffer) {
    if (buffers.size() == MAX_BUFFER_COUNT) {
      buffers.stream().filter(Buffer::isEvictable).findFirst().ifPresent(buffers::remove);
    }
    return buffers.size() < MAX_BUFFER_COUNT && buffers.add(buffer);
  }
}
