package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StreamingPageSourceTest {
  private static final int PAGE_COUNT = 100;

  /** gRPC holds the buffer of a message until it has passed it to the marshaller. */
  private final CountDownLatch bufferedPages = new CountDownLatch(PAGE_COUNT);

  private final class CountingMarshaller implements MethodDescriptor.Marshaller<Response> {
    @Override
    public InputStream stream(Response response) {
      return response.toByteString().newInput();
    }

    @Override
    public Response parse(InputStream input) {
      bufferedPages.countDown();
      return SunlogGrpc.getStreamLogMethod().parseResponse(input);
    }
  }

  private static final class FiniteFeed extends SunlogGrpc.SunlogImplBase {
    @Override
    public void streamLog(ReadLogRequest request, StreamObserver<Response> responses) {
      for (int count = 0; count < PAGE_COUNT; count++) {
        responses.onNext(FakeReplica.OK);
      }
      responses.onCompleted();
    }
  }

  @Test
  void closeReleasesTheUnreadPagesOfAnEndedStream() throws Exception {
    InetAddress address = InetAddress.getLoopbackAddress();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(address, 0))
            .addService(new FiniteFeed())
            .build()
            .start();
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var method = SunlogGrpc.getStreamLogMethod();
    try {
      try (PageSource pages =
          new StreamingPageSource(
              new Endpoint(address.getHostAddress(), server.getPort()),
              null,
              "",
              group.next(),
              method.toBuilder(method.getRequestMarshaller(), new CountingMarshaller()).build(),
              ReadLogRequest.getDefaultInstance())) {
        assertThat(pages.pollResponse(Long.MAX_VALUE)).isEqualTo(FakeReplica.OK);
        // A graceful shutdown ends after the client has acknowledged a PING behind the trailers.
        server.shutdown().awaitTermination();
      }

      assertThat(bufferedPages.await(20, TimeUnit.SECONDS)).isTrue();
    } finally {
      server.shutdownNow();
      group.shutdownGracefully(200, 5_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }
  }
}
