import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Section;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Sends single requests over many TLS connections from one thread, each to the connection that has
 * been idle longest: 60% seats, 20% ranges of 100 seats and 20% holds. "echo" sends the HTTP form
 * to an EchoServer. Each second it prints the totals of answers and of other responses.
 *
 * <p>Usage: RequestLoad echo|http|grpc PORT REPLICA_GRPC_PORT CREDENTIALS_DIRECTORY CONNECTIONS
 * RATE
 */
public final class RequestLoad {
  private static final String EVENT_ID = "request-cost";
  private static final int SEAT_COUNT = 1_000_000;
  private static final ArrayDeque<Client> IDLE_CLIENTS = new ArrayDeque<>();
  private static Credentials credentials;
  private static volatile long answerCount;
  private static volatile long failureCount;
  private static long dueCount;

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[3]);
    credentials =
        Credentials.readFiles(directory.resolve("ca.crt"), directory.resolve("write.token"));
    String protocol = arguments[0];
    int port = Integer.parseInt(arguments[1]);
    EventLoop loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
    for (String clientId : prepareCluster(arguments[2], Integer.parseInt(arguments[4]))) {
      Client client = protocol.equals("grpc") ? new GrpcClient() : new HttpClient(protocol);
      client.connectSocket(loop, port, clientId);
    }
    double rate = Double.parseDouble(arguments[5]);
    long startNanos = System.nanoTime();
    loop.scheduleAtFixedRate(
        () -> sendRequests((long) ((System.nanoTime() - startNanos) * rate / 1e9)),
        0,
        200,
        TimeUnit.MICROSECONDS);
    while (true) {
      Thread.sleep(1000);
      System.out.println(answerCount + " " + failureCount);
    }
  }

  /** Creates the event, and returns the ids of {@code clientCount} new clients. */
  private static List<String> prepareCluster(String port, int clientCount) {
    var options = new ClientOptions(List.of("127.0.0.1:" + port)).setCredentials(credentials);
    try (SunlogClient client = SunlogClient.connect(options)) {
      var section = Section.newBuilder().setName("floor").setSeats(SEAT_COUNT);
      client
          .getInventory()
          .createEvent(
              CreateEventRequest.newBuilder().setEventId(EVENT_ID).addSections(section).build());
      var ids =
          Stream.generate(() -> client.createSession().acquireClientId())
              .limit(clientCount)
              .toList();
      return ids.stream().map(id -> id.join().getValueOrThrow()).toList();
    }
  }

  /** Skips the requests for which no connection is idle. */
  private static void sendRequests(long newDueCount) {
    for (; dueCount < newDueCount && !IDLE_CLIENTS.isEmpty(); dueCount++) {
      Client client = IDLE_CLIENTS.removeFirst();
      ByteBuf output = client.channel.alloc().ioBuffer(512);
      ThreadLocalRandom random = ThreadLocalRandom.current();
      client.encodeRequest(random.nextInt(5), random.nextInt(SEAT_COUNT - 100), output);
      client.channel.writeAndFlush(output, client.channel.voidPromise());
    }
    dueCount = newDueCount;
  }

  private abstract static class Client extends ByteToMessageDecoder {
    Channel channel;
    String clientId;
    long sequence;

    /** The {@code kind} 0 is a hold, 1 a range, and any other a seat. */
    abstract void encodeRequest(int kind, int seat, ByteBuf output);

    abstract SslContext getTlsContext();

    void connectSocket(EventLoop loop, int port, String id) throws InterruptedException {
      clientId = id;
      channel =
          new Bootstrap()
              .group(loop)
              .channel(EpollSocketChannel.class)
              .option(ChannelOption.TCP_NODELAY, true)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel socket) {
                      var tls = getTlsContext().newHandler(socket.alloc(), "127.0.0.1", port);
                      socket.pipeline().addLast(tls, Client.this);
                    }
                  })
              .connect("127.0.0.1", port)
              .sync()
              .channel();
      channel.pipeline().get(SslHandler.class).handshakeFuture().sync();
      loop.execute(() -> IDLE_CLIENTS.addLast(this));
    }

    void finishRequest(boolean answered) {
      answerCount += answered ? 1 : 0;
      failureCount += answered ? 0 : 1;
      IDLE_CLIENTS.addLast(this);
    }
  }

  private static final class HttpClient extends Client {
    private static final String LENGTH_HEADER = "content-length: ";
    private final boolean echoed;
    private int requestBytes;

    HttpClient(String protocol) {
      echoed = protocol.equals("echo");
    }

    @Override
    SslContext getTlsContext() {
      return credentials.getHttpContext();
    }

    @Override
    void encodeRequest(int kind, int seat, ByteBuf output) {
      String event = " /v1/events/" + EVENT_ID;
      String headers =
          " HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: " + credentials.getAuthorization();
      String text;
      if (kind == 0) {
        String body =
            "{\"client_id\":\""
                + clientId
                + "\",\"sequence\":"
                + ++sequence
                + ",\"buyer\":\"buyer-"
                + seat
                + "\",\"seats\":["
                + seat
                + "],\"ttl_s\":5}";
        text =
            "POST"
                + event
                + "/holds"
                + headers
                + "\r\ncontent-type: application/json\r\n"
                + LENGTH_HEADER
                + body.length()
                + "\r\n\r\n"
                + body;
      } else {
        String target = kind == 1 ? "/seats?from=" + seat + "&count=100" : "/seats/" + seat;
        text = "GET" + event + target + headers + "\r\n\r\n";
      }
      requestBytes = ByteBufUtil.writeAscii(output, text);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      String text = input.toString(US_ASCII);
      int headEnd = text.indexOf("\r\n\r\n");
      int sizeBytes = echoed ? requestBytes : Integer.MAX_VALUE;
      if (!echoed && headEnd >= 0) {
        int start = text.indexOf(LENGTH_HEADER) + LENGTH_HEADER.length();
        sizeBytes = headEnd + 4 + Integer.parseInt(text, start, text.indexOf('\r', start), 10);
      }
      if (text.length() >= sizeBytes) {
        input.skipBytes(sizeBytes);
        finishRequest(echoed || text.startsWith("HTTP/1.1 200") || text.startsWith("HTTP/1.1 409"));
      }
    }
  }

  private static final class GrpcClient extends Client {
    private final DefaultHttp2HeadersEncoder headersEncoder = new DefaultHttp2HeadersEncoder();
    private int streamId = -1;
    private boolean answered;

    @Override
    SslContext getTlsContext() {
      return credentials.getGrpcContext();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      ByteBuf output = context.alloc().ioBuffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
      Http2CodecUtil.writeFrameHeader(output, 0, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
      Http2CodecUtil.writeFrameHeader(
          output, 4, Http2FrameTypes.WINDOW_UPDATE, new Http2Flags(), 0);
      context.writeAndFlush(output.writeInt(1 << 30));
    }

    @Override
    void encodeRequest(int kind, int seat, ByteBuf output) {
      var request =
          switch (kind) {
            case 0 ->
                CreateHoldRequest.newBuilder()
                    .setClientId(clientId)
                    .setSequence(++sequence)
                    .setEventId(EVENT_ID)
                    .setBuyer("buyer-" + seat)
                    .addSeats(seat)
                    .setTtlS(5);
            case 1 ->
                GetSeatRangeRequest.newBuilder().setEventId(EVENT_ID).setFrom(seat).setCount(100);
            default -> GetSeatRequest.newBuilder().setEventId(EVENT_ID).setSeat(seat);
          };
      var headers =
          new DefaultHttp2Headers(false)
              .method("POST")
              .scheme("https")
              .authority("127.0.0.1")
              .path(
                  "/sunlog.v1.Sunlog/"
                      + (kind == 0 ? "CreateHold" : kind == 1 ? "GetSeatRange" : "GetSeat"))
              .add("content-type", "application/grpc")
              .add("te", "trailers")
              .add("authorization", credentials.getAuthorization());
      streamId += 2;
      Http2CodecUtil.writeFrameHeader(
          output, 0, Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), streamId);
      try {
        headersEncoder.encodeHeaders(streamId, headers, output);
      } catch (Http2Exception e) {
        throw new IllegalStateException(e);
      }
      output.setMedium(0, output.readableBytes() - Http2CodecUtil.FRAME_HEADER_LENGTH);
      byte[] message = request.build().toByteArray();
      Http2CodecUtil.writeFrameHeader(
          output,
          5 + message.length,
          Http2FrameTypes.DATA,
          new Http2Flags().endOfStream(true),
          streamId);
      output.writeByte(0).writeInt(message.length).writeBytes(message);
      answered = false;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
        throws IOException {
      int headerBytes = Http2CodecUtil.FRAME_HEADER_LENGTH;
      while (input.isReadable(headerBytes)
          && input.isReadable(headerBytes + input.getMedium(input.readerIndex()))) {
        int length = input.readMedium();
        byte type = input.readByte();
        Http2Flags flags = new Http2Flags(input.readByte());
        ByteBuf payload = input.skipBytes(Integer.BYTES).readSlice(length);
        if (type == Http2FrameTypes.DATA) {
          Outcome outcome = Response.parseFrom(payload.skipBytes(5).nioBuffer()).getOutcome();
          answered = outcome == Outcome.OUTCOME_OK || outcome == Outcome.OUTCOME_REJECTED;
        } else if (type == Http2FrameTypes.HEADERS && flags.endOfStream()) {
          finishRequest(answered);
        } else if ((type == Http2FrameTypes.SETTINGS || type == Http2FrameTypes.PING)
            && !flags.ack()) {
          int replyBytes = type == Http2FrameTypes.PING ? length : 0;
          ByteBuf reply = context.alloc().ioBuffer();
          Http2CodecUtil.writeFrameHeader(reply, replyBytes, type, new Http2Flags().ack(true), 0);
          context.writeAndFlush(reply.writeBytes(payload, replyBytes));
        }
      }
    }
  }
}
