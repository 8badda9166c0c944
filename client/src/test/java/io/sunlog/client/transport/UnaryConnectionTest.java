package io.sunlog.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.GetStatusRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Sends more requests than the replica's limit of concurrent calls. */
@Timeout(60)
class UnaryConnectionTest implements Connection.Listener {
  private static final int SERVER_CALL_LIMIT = 4096;
  private static final int LAST_REQUEST_ID = SERVER_CALL_LIMIT + 100;

  private record ReceivedCall(int seat, StreamObserver<Response> responses) {}

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final EventLoop loop = group.next();
  private final BlockingQueue<ReceivedCall> receivedCalls = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final List<ReceivedCall> activeCalls = new ArrayList<>();
  private volatile long firstPendingRequestId;
  private Server server;
  private Connection connection;

  private final class HoldingService extends SunlogGrpc.SunlogImplBase {
    @Override
    public void getSeat(GetSeatRequest request, StreamObserver<Response> responses) {
      receivedCalls.add(new ReceivedCall(request.getSeat(), responses));
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<Response> responses) {
      completeCall(responses);
    }
  }

  @BeforeEach
  void exceedCallLimit() throws Exception {
    InetAddress address = InetAddress.getLoopbackAddress();
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(address, 0))
            .directExecutor()
            .maxConcurrentCallsPerConnection(SERVER_CALL_LIMIT)
            .addService(new HoldingService())
            .build()
            .start();
    connection =
        new UnaryConnection(address.getHostAddress(), server.getPort(), null, loop, loop, this);
    for (int requestId = 1; requestId <= LAST_REQUEST_ID; requestId++) {
      var read = GetSeatRequest.newBuilder().setSeat(requestId);
      sendRequest(Request.newBuilder().setRequestId(requestId).setGetSeat(read));
    }
    while (activeCalls.size() < SERVER_CALL_LIMIT - 1) {
      activeCalls.add(receivedCalls.take());
    }
  }

  @AfterEach
  void closeResources() {
    loop.submit(connection::close).awaitUninterruptibly();
    server.shutdownNow();
    group.shutdownGracefully(200, 5_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }

  @Test
  void statusRequestDoesNotWaitForOtherCalls() throws Exception {
    sendRequest(Request.newBuilder().setGetStatus(GetStatusRequest.getDefaultInstance()));

    assertThat(events.take()).isEqualTo("response: 0");
  }

  @Test
  void abandonedRequestsAreNotSent() throws Exception {
    firstPendingRequestId = LAST_REQUEST_ID;

    completeCall(activeCalls.get(0).responses());

    assertThat(receivedCalls.take().seat()).isEqualTo(LAST_REQUEST_ID);
  }

  private static void completeCall(StreamObserver<Response> responses) {
    responses.onNext(Response.getDefaultInstance());
    responses.onCompleted();
  }

  private void sendRequest(Request.Builder request) {
    loop.execute(
        () -> {
          connection.sendRequest(request.getRequestId(), request.build());
          connection.flushRequests();
        });
  }

  @Override
  public boolean isPending(long requestId) {
    return requestId >= firstPendingRequestId;
  }

  @Override
  public void onResponse(long requestId, Response response) {
    events.add("response: " + requestId);
  }

  @Override
  public void onFailure(String cause) {
    events.add("failure: " + cause);
  }

  @Override
  public void onRefusal(Response refusal) {
    events.add("refusal: " + refusal.getReason());
  }
}
