package io.sunlog.client.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One Execute stream. It batches the queued requests, and holds them while it is not writable. */
public final class StreamConnection implements Connection {
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int PREFETCHED_BATCH_COUNT = 64;
  private static final int RESPONSES_TAG =
      (ResponseBatch.RESPONSES_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private final UnsentRequests unsentRequests;
  private final Listener listener;
  private final ManagedChannel channel;
  private final ClientCall<byte[], byte[]> call;
  private boolean closed;

  /** Connects to {@code host:port}. I/O and events both run on {@code loop}. */
  public StreamConnection(
      String host, int port, @Nullable Credentials credentials, EventLoop loop, Listener listener) {
    this.listener = listener;
    unsentRequests = new UnsentRequests(listener);
    channel =
        Sockets.createGrpcChannel(
            host,
            port,
            credentials,
            listener::getClusterHeader,
            loop,
            loop,
            listener::onSocketBytes);
    call =
        channel.newCall(
            BatchEncoder.EXECUTE_METHOD,
            Sockets.observeInboundBytes(
                () -> listener.onResponseBytes(Listener.UNKNOWN_REQUEST_ID)));
    call.start(new StreamListener(), new Metadata());
    call.request(PREFETCHED_BATCH_COUNT);
  }

  @Override
  public void sendRequest(long requestId, Request request) {
    unsentRequests.addRequest(requestId, request);
  }

  @Override
  public long getSendDelayNanos(long nowNanos) {
    return unsentRequests.getDelayNanos(nowNanos);
  }

  @Override
  public void flushRequests() {
    while (!closed && call.isReady() && unsentRequests.peekRequest() != null) {
      call.sendMessage(takeBatch());
    }
  }

  private byte[] takeBatch() {
    List<UnsentRequests.Entry> batch = new ArrayList<>();
    int batchBytes = 0;
    for (var next = unsentRequests.peekRequest();
        next != null;
        next = unsentRequests.peekRequest()) {
      batchBytes += next.request().getSerializedSize();
      if (batchBytes > MAX_BATCH_BYTES && !batch.isEmpty()) {
        break;
      }
      batch.add(next);
      unsentRequests.removeRequest();
    }
    return BatchEncoder.encodeBatch(batch, listener);
  }

  @Override
  public void close() {
    closed = true;
    unsentRequests.clearRequests();
    channel.shutdownNow();
  }

  private final class StreamListener extends ClientCall.Listener<byte[]> {
    @Override
    public void onReady() {
      flushRequests();
    }

    /** Parses each response of a {@link ResponseBatch} just before its use. */
    @Override
    public void onMessage(byte[] batch) {
      call.request(1);
      CodedInputStream input = CodedInputStream.newInstance(batch);
      try {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
          if (tag == RESPONSES_TAG) {
            deliverResponse(batch, input);
          } else {
            input.skipField(tag);
          }
        }
      } catch (IOException malformed) {
        call.cancel("a ResponseBatch is malformed", malformed);
      }
    }

    private void deliverResponse(byte[] batch, CodedInputStream input) throws IOException {
      int length = input.readRawVarint32();
      int offset = input.getTotalBytesRead();
      int outerLimit = input.pushLimit(length);
      Response response =
          Response.parser().parsePartialFrom(input, ExtensionRegistryLite.getEmptyRegistry());
      input.checkLastTagWas(0);
      input.popLimit(outerLimit);
      listener.onEncodedResponse(
          response.getRequestId(),
          response,
          UnsafeByteOperations.unsafeWrap(batch, offset, length));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      Response refusal = Sockets.findRefusal(status);
      if (refusal == null) {
        listener.onFailure(Sockets.describeStatus(status));
      } else {
        listener.onRefusal(refusal);
      }
    }
  }
}
