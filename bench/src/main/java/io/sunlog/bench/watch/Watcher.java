package io.sunlog.bench.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.client.Endpoint;
import io.sunlog.client.security.Credentials;
import io.sunlog.client.transport.HttpSeatConnection;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One browser's seat stream, on its own connection. It resumes at the next replica. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel.
final class Watcher extends ChannelInitializer<Channel> {
  private static final int SILENCE_TIMEOUT_SECONDS = 6;
  private static final int MAX_RETRY_DELAY_MILLIS = 1000;

  private final WatcherPool pool;
  private final Bootstrap bootstrap;
  private int endpointIndex;
  private volatile SeatMaps.MapState map = SeatMaps.EMPTY;

  /** {@code bootstrap} has one event loop. */
  Watcher(WatcherPool pool, Bootstrap bootstrap, int endpointIndex) {
    this.pool = pool;
    this.bootstrap = bootstrap.handler(this);
    this.endpointIndex = endpointIndex;
  }

  SeatMaps.MapState getMap() {
    return map;
  }

  void connectSocket() {
    Endpoint endpoint = pool.getEndpoint(endpointIndex);
    bootstrap
        .connect(endpoint.host(), endpoint.port())
        .channel()
        .closeFuture()
        .addListener(_ -> scheduleReconnection());
  }

  @Override
  protected void initChannel(Channel channel) {
    Endpoint endpoint = pool.getEndpoint(endpointIndex);
    Credentials credentials = pool.getCredentials();
    channel.pipeline().addLast(new ReadTimeoutHandler(SILENCE_TIMEOUT_SECONDS));
    if (credentials != null) {
      channel
          .pipeline()
          .addLast(
              credentials
                  .getHttpContext()
                  .newHandler(channel.alloc(), endpoint.host(), endpoint.port()));
    }
    var request =
        StreamSeatsRequest.newBuilder()
            .setEventId(pool.getEventId())
            .setResumeToken(map.resumeToken());
    channel
        .pipeline()
        .addLast(
            new HttpResponseDecoder(
                new HttpDecoderConfig()
                    .setAllowPartialChunks(false)
                    .setMaxChunkSize(Integer.MAX_VALUE)),
            new ChunkHandler(
                HttpSeatConnection.formatRequest(
                    endpoint.host(),
                    endpoint.port(),
                    credentials,
                    /* clusterHeader= */ "",
                    request.build())));
  }

  private void scheduleReconnection() {
    endpointIndex++;
    pool.recordReconnection();
    bootstrap
        .config()
        .group()
        .schedule(
            this::connectSocket,
            ThreadLocalRandom.current().nextInt(MAX_RETRY_DELAY_MILLIS),
            TimeUnit.MILLISECONDS);
  }

  private final class ChunkHandler extends SimpleChannelInboundHandler<HttpObject> {
    private final String head;
    private boolean refused;
    private boolean first = true;

    ChunkHandler(String head) {
      this.head = head;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(Unpooled.copiedBuffer(head, UTF_8));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message)
        throws IOException {
      if (message instanceof HttpResponse response) {
        refused = !response.status().equals(HttpResponseStatus.OK);
      } else if (message instanceof HttpContent content && content.content().isReadable()) {
        if (refused) {
          throw new IOException(content.content().toString(UTF_8).strip());
        }
        map = pool.applyChunk(map, ByteBufUtil.getBytes(content.content()), first);
        first = false;
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      pool.recordFailure(cause.toString());
      context.close();
    }
  }
}
