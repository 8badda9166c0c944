package io.sunlog.client.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.client.security.Credentials;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One {@code StreamSeats} call. */
public final class GrpcSeatConnection implements SeatConnection {
  private final ManagedChannel channel;

  public GrpcSeatConnection(
      String host,
      int port,
      @Nullable Credentials credentials,
      String clusterHeader,
      EventLoop loop,
      StreamSeatsRequest request,
      Listener listener) {
    channel =
        Sockets.createGrpcChannel(
            host, port, credentials, () -> clusterHeader, loop, loop, listener::onSocketBytes);
    ClientCall<StreamSeatsRequest, Response> call =
        channel.newCall(SunlogGrpc.getStreamSeatsMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Response response) {
            listener.onResponse(response);
            call.request(1);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            listener.onResponse(
                Objects.requireNonNullElse(
                    Sockets.findRefusal(status),
                    Responses.createUnreachable(Sockets.describeStatus(status))));
          }
        },
        new Metadata());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
