package io.sunlog.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import io.sunlog.api.ClusterHeader;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.ConnectionLimiter;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Authenticator;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.Role;
import io.sunlog.server.service.ApiService;
import io.sunlog.server.service.CoalescedTask;
import io.sunlog.server.service.RequestExecutor;
import io.sunlog.server.service.ResponseSink;
import io.sunlog.server.stream.StreamHub;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.InvalidRequestException;
import io.sunlog.server.translation.Responses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection. Pipelined reads run concurrently, any other request runs alone (RFC
 * 9112, section 9.3.2), and all are answered in order. Reading stops while too many are unanswered.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> implements ResponseSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int MAX_DISCARDED_BYTES = 64 << 10;
  private static final int MAX_IN_FLIGHT = 128;
  private static final int INITIAL_RESPONSE_CAPACITY = 256;

  /** The objects of one request, and a body of {@link #MAX_UNCHARGED_BODY_BYTES}. */
  private static final int EXCHANGE_OVERHEAD_BYTES = 1024;

  private static final int MAX_UNCHARGED_BODY_BYTES = 256;

  /** The JSON form of a feed page is about this many times as large as its encoding. */
  private static final long JSON_EXPANSION_FACTOR = 4;

  private static final AsciiString CLUSTER_HEADER = AsciiString.cached(ClusterHeader.NAME);
  private static final byte[] EMPTY_BODY = {};
  private static final byte[] CONTINUE_RESPONSE =
      "HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

  private final RequestExecutor handler;
  private final ApiService service;
  private final StreamHub streams;
  private final Map<String, HttpResource> resources;
  private final HttpAccessControl accessControl;
  private final Authenticator authenticator;
  private final Channel channel;
  private final BooleanSupplier draining;
  private final ConnectionLimiter limiter;
  private final ClientConnection connection;
  private final MemoryAccount account;
  private final CoalescedTask advanceTask;

  /** The unanswered requests, oldest first. The first {@code startedCount} have been started. */
  private final List<Exchange> exchanges = new ArrayList<>();

  private int startedCount;
  private long answeredCount;

  /** The request whose body is arriving, or null while a refused one is discarded. */
  private @Nullable Exchange incoming;

  private boolean inputEnded;
  private boolean outputEnded;

  private static final class Exchange {
    final HttpRequest head;
    boolean keepAlive;
    boolean awaitsContinue;
    boolean isSeatStream;
    int discardedBytes;
    @Nullable HttpResource resource;
    @Nullable Caller caller;
    @Nullable ByteArrayOutputStream body;

    /** Null while the request is unanswered. */
    @Nullable EncodedResponse response;

    final long headBytes;

    /** Covers the head, and a feed page during its conversion. */
    final MemoryAccount.Charge headCharge;

    /** Covers the request's body, and later the response. */
    final MemoryAccount.Charge contentCharge;

    Exchange(HttpRequest head, MemoryAccount account) {
      this.head = head;
      keepAlive = HttpUtil.isKeepAlive(head);
      contentCharge = account.createTransferCharge();
      headCharge = account.createProcessingCharge();
      long sizeBytes = EXCHANGE_OVERHEAD_BYTES + 2L * head.uri().length();
      for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
        Map.Entry<CharSequence, CharSequence> header = headers.next();
        sizeBytes +=
            MeteredRequestDecoder.HEADER_OVERHEAD_BYTES
                + header.getKey().length()
                + header.getValue().length();
      }
      headBytes = sizeBytes;
      headCharge.setBytes(headBytes);
    }

    /** It is not retained, since its parameters can take many times the size of their text. */
    QueryStringDecoder parseUrl() {
      return HttpRoutes.parseUrl(head.uri());
    }

    void setResponse(EncodedResponse encoded) {
      body = null;
      response = encoded;
      headCharge.setBytes(headBytes);
      contentCharge.setBytes(encoded.getBodySize());
    }

    HttpMethod getMethod() {
      return head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    }

    void setRefusal(Response.Builder refusal) {
      setResponse(HttpResponses.encodeResponse(refusal.build(), isRead()));
    }

    boolean isRead() {
      return getMethod().equals(HttpMethod.GET);
    }
  }

  HttpConnection(
      ApiService service,
      Map<String, HttpResource> resources,
      HttpAccessControl accessControl,
      ConnectionLimiter limiter,
      ClientConnection connection,
      BooleanSupplier draining) {
    this.draining = draining;
    this.limiter = limiter;
    this.connection = connection;
    account = connection.getAccount();
    this.accessControl = accessControl;
    authenticator = new Authenticator(accessControl.security());
    this.resources = resources;
    channel = connection.getChannel();
    advanceTask = new CoalescedTask(channel.eventLoop(), this::advanceExchanges);
    handler = service.createHandler(this, account);
    this.service = service;
    streams = service.getStreamHub();
  }

  @Override
  public <T> void addEncoded(long requestId, T value, BiConsumer<T, ProtoOutput> encoder) {
    connection.getThrottle().runWork(() -> encodeResponse(requestId, value, encoder));
  }

  private <T> void encodeResponse(long requestId, T value, BiConsumer<T, ProtoOutput> encoder) {
    ProtoOutput output = new ProtoOutput(INITIAL_RESPONSE_CAPACITY);
    encoder.accept(value, output);
    Exchange exchange = getExchange(requestId);
    MessageView response = MessageView.createResponseView(output.getArray(), output.getSize());
    EncodedResponse range = SeatRangeResponses.encodeIfRange(response, exchange.head);
    exchange.setResponse(
        range == null ? HttpResponses.encodeResponse(response, exchange.isRead()) : range);
    advanceTask.scheduleTask();
  }

  @Override
  public void addResponse(long requestId, Response response) {
    if (EncodedFields.hasEncodedPage(response)) {
      Exchange exchange = getExchange(requestId);
      exchange.headCharge.addBytes(JSON_EXPANSION_FACTOR * response.getSerializedSize());
      // A page's JSON would stall this event loop's other connections for milliseconds.
      awaitResponse(
          exchange,
          service.convertPage(response, page -> HttpResponses.encodeResponse(page, true)));
    } else {
      ResponseSink.super.addResponse(requestId, response);
    }
  }

  private Exchange getExchange(long requestId) {
    return exchanges.get((int) (requestId - answeredCount));
  }

  @Override
  public boolean isClosed() {
    return account.isClosed();
  }

  /** Pending requests retain this handler, although the account no longer covers it. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    exchanges.clear();
    startedCount = 0;
    incoming = null;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (inputEnded
        || isClosed()
        || (message instanceof HttpRequest && !connection.admitRequest())) {
      return;
    }
    if (message instanceof HttpRequest head) {
      incoming = new Exchange(head, account);
    }
    Exchange exchange = incoming;
    if (exchange == null) {
      return;
    }
    if (message.decoderResult().isFailure()) {
      exchange.keepAlive = false;
      exchange.setResponse(HttpResponses.encodeMalformedRefusal(message));
      enqueueExchange(exchange);
    } else if (message instanceof HttpContent content) {
      readContent(exchange, content);
    } else {
      readHead(exchange);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      // This event can fire inside a flush by advanceExchanges, which is not reentrant.
      channel.eventLoop().execute(this::advanceExchanges);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      advanceExchanges();
    } else if (event instanceof IdleStateEvent) {
      channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A TLS failure is the client's, and its message can quote what the client sent.
    if (!(cause instanceof IOException
        || cause.getCause() instanceof SSLException
        || cause instanceof io.netty.handler.codec.PrematureChannelClosureException)) {
      LOGGER.warn("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  private void readHead(Exchange exchange) {
    boolean expectsContinue = HttpUtil.is100ContinueExpected(exchange.head);
    try {
      RequestHeads.normalizeTarget(exchange.head);
      exchange.isSeatStream = SeatStreamRoute.matchesRequest(exchange.head);
      exchange.keepAlive &= !exchange.isSeatStream;
      // HAProxy's default health check is an OPTIONS request.
      if (exchange.isRead() || exchange.getMethod().equals(HttpMethod.OPTIONS)) {
        exchange.resource = resources.get(exchange.parseUrl().rawPath());
      }
      exchange.caller = accessControl.admitRequest(exchange.head, exchange.resource, authenticator);
      if (exchange.caller != null) {
        limiter.recordCaller(connection, exchange.caller);
      }
      long length = HttpUtil.getContentLength(exchange.head, 0L);
      if (length > MAX_BODY_BYTES) {
        throw new InvalidRequestException(
            Responses.TOO_LARGE,
            "the body must have at most " + MAX_BODY_BYTES + " bytes, but has " + length);
      }
    } catch (IllegalArgumentException refusal) {
      // A client that expects 100 Continue may or may not send the body now.
      exchange.keepAlive &= !expectsContinue;
      exchange.setRefusal(Responses.createInvalid(refusal));
      enqueueExchange(exchange);
      return;
    }
    exchange.awaitsContinue = expectsContinue;
    sendContinue();
  }

  /** The interim response follows the responses to all earlier requests. */
  private void sendContinue() {
    if (incoming != null && incoming.awaitsContinue && exchanges.isEmpty() && !inputEnded) {
      incoming.awaitsContinue = false;
      channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE_RESPONSE));
    }
  }

  private void readContent(Exchange exchange, HttpContent content) {
    int addedBytes = content.content().readableBytes();
    // A health check succeeds whatever its body, which is discarded.
    if (exchange.caller != null && exchange.isRead()) {
      exchange.discardedBytes += addedBytes;
      // The refusal follows the whole body, by which a client measures its uplink.
      if (exchange.discardedBytes
          > (content instanceof LastHttpContent ? 0 : MAX_DISCARDED_BYTES)) {
        refuseExchange(
            exchange,
            Responses.INVALID_ARGUMENT,
            "a GET takes its fields in the query string, but has a body");
        return;
      }
    } else if (addedBytes > 0 && exchange.caller != null) {
      int sizeBytes = addedBytes + (exchange.body == null ? 0 : exchange.body.size());
      if (sizeBytes > MAX_BODY_BYTES) {
        refuseExchange(
            exchange,
            Responses.TOO_LARGE,
            "the body must have at most " + MAX_BODY_BYTES + " bytes");
        return;
      }
      // The buffer grows by doubling.
      if (sizeBytes > MAX_UNCHARGED_BODY_BYTES
          && !exchange.contentCharge.trySetBytes(2L * sizeBytes)) {
        handler.recordOverload();
        exchange.setRefusal(createMemoryRefusal());
        enqueueExchange(exchange);
        return;
      }
      if (exchange.body == null) {
        exchange.body = new ByteArrayOutputStream(addedBytes);
      }
      exchange.body.writeBytes(ByteBufUtil.getBytes(content.content()));
    }
    if (content instanceof LastHttpContent) {
      enqueueExchange(exchange);
    }
  }

  private void refuseExchange(Exchange exchange, String reason, String message) {
    exchange.setRefusal(Responses.createInvalid(reason, message));
    enqueueExchange(exchange);
  }

  private void enqueueExchange(Exchange exchange) {
    incoming = null;
    exchange.keepAlive &= !draining.getAsBoolean() && !connection.isExcess();
    inputEnded = !exchange.keepAlive;
    exchanges.add(exchange);
    advanceExchanges();
  }

  private void advanceExchanges() {
    try {
      if (!isClosed()) {
        connection.getThrottle().runWork(this::startAndAnswerExchanges);
      }
    } catch (RuntimeException | Error failure) {
      account.failConnection(failure);
    }
  }

  private void startAndAnswerExchanges() {
    boolean written = false;
    do {
      while (canStartExchange()) {
        startExchange(exchanges.get(startedCount), answeredCount + startedCount);
        startedCount++;
      }
      if (!writeOldestResponse()) {
        break;
      }
      written = true;
    } while (!exchanges.isEmpty());
    if (inputEnded && exchanges.isEmpty() && !outputEnded) {
      outputEnded = true;
      channel
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(_ -> LingeringClose.closeChannel(channel));
    } else if (written) {
      channel.flush();
    }
    if (!inputEnded) {
      sendContinue();
      channel.config().setAutoRead(exchanges.size() < MAX_IN_FLIGHT);
    }
  }

  private boolean canStartExchange() {
    return startedCount < Math.min(exchanges.size(), MAX_IN_FLIGHT)
        && (startedCount == 0
            || (exchanges.getFirst().isRead()
                && exchanges.get(startedCount).isRead()
                // A public resource is never refused, so a connection holds one at a time.
                && exchanges.get(startedCount).caller != null
                && !exchanges.get(startedCount).isSeatStream));
  }

  private boolean writeOldestResponse() {
    EncodedResponse response =
        exchanges.isEmpty() || !channel.isWritable() ? null : exchanges.getFirst().response;
    if (response == null) {
      return false;
    }
    Exchange exchange = exchanges.getFirst();
    if (draining.getAsBoolean() && exchanges.size() == 1 && incoming == null) {
      exchange.keepAlive = false;
      inputEnded = true;
    }
    channel.write(
        response.takeBuffer(
            channel.alloc(),
            exchange.head,
            exchange.keepAlive,
            accessControl.cors().findHeaders(exchange.head)));
    if (response.hasRemainingBytes()) {
      channel.flush();
      // Unlike an ordinary task, a scheduled one lets the loop read its sockets first.
      channel.eventLoop().schedule(this::advanceExchanges, 0, TimeUnit.NANOSECONDS);
      return false;
    }
    exchanges.removeFirst();
    startedCount--;
    exchange.headCharge.setBytes(0);
    exchange.contentCharge.setBytes(0);
    answeredCount++;
    return true;
  }

  private void startExchange(Exchange exchange, long requestId) {
    if (exchange.response != null) {
      return;
    }
    byte[] body = exchange.body == null ? EMPTY_BODY : exchange.body.toByteArray();
    exchange.body = null;
    exchange.contentCharge.setBytes(0);
    try {
      if (exchange.caller != null && exchange.caller.isRevoked()) {
        exchange.caller =
            accessControl.admitRequest(exchange.head, exchange.resource, authenticator);
      }
      if (accessControl.cors().isPreflight(exchange.head)) {
        exchange.setResponse(Cors.createPreflightResponse());
      } else if (exchange.resource != null) {
        startResource(exchange, exchange.resource, exchange.parseUrl());
      } else if (connection.isExcess()) {
        handler.recordOverload();
        exchange.setRefusal(
            Responses.createUnknown(Responses.OVERLOADED, limiter.describeRefusal()));
      } else if (exchange.isSeatStream) {
        startSeatStream(exchange);
      } else {
        startApiRequest(exchange, body, requestId);
      }
    } catch (IllegalArgumentException invalid) {
      if (!refuseMethod(exchange, invalid)) {
        exchange.setRefusal(Responses.createInvalid(invalid));
      }
    }
  }

  private void startApiRequest(Exchange exchange, byte[] body, long requestId) {
    Response.Builder refusal =
        body.length > Caller.MAX_CHEAP_REQUEST_BYTES
            ? Objects.requireNonNull(exchange.caller).admitCostlyWork()
            : null;
    if (refusal != null) {
      handler.recordOverload();
      exchange.setRefusal(refusal);
      return;
    }
    handler.executeRequest(
        getApiCaller(exchange),
        HttpRoutes.parseRequest(exchange.getMethod(), exchange.parseUrl(), body),
        requestId);
  }

  private Caller getApiCaller(Exchange exchange) {
    return Objects.requireNonNull(exchange.caller)
        .restrictToCluster(exchange.head.headers().get(CLUSTER_HEADER), service.getClusterId());
  }

  private void startSeatStream(Exchange exchange) {
    EventStream.Owner owner =
        new EventStream.Owner() {
          @Override
          public void refuseStream(Response failure) {
            exchange.setRefusal(failure.toBuilder());
            advanceTask.scheduleTask();
          }

          @Override
          public void releaseConnection() {
            exchange.headCharge.setBytes(0);
            channel.config().setAutoRead(true);
            channel.pipeline().remove(HttpConnection.this).remove(MeteredRequestDecoder.class);
          }
        };
    streams.streamSeats(
        SeatStreamRoute.parseRequest(exchange.head),
        getApiCaller(exchange),
        new EventStream(
            connection, exchange.head, accessControl.cors().findHeaders(exchange.head), owner));
  }

  /** Returns whether {@code invalid} is due to the method, which then has been refused. */
  private boolean refuseMethod(Exchange exchange, IllegalArgumentException invalid) {
    if (!(invalid instanceof InvalidRequestException refusal)
        || !refusal.getReason().equals(HttpRoutes.NOT_FOUND)) {
      return false;
    }
    String path = exchange.parseUrl().rawPath();
    List<HttpMethod> methods =
        resources.containsKey(path)
            ? List.of(HttpMethod.GET, HttpMethod.OPTIONS)
            : HttpRoutes.findMethods(path);
    if (!methods.isEmpty()) {
      exchange.setResponse(HttpResponses.encodeMethodRefusal(path, exchange.getMethod(), methods));
    }
    return !methods.isEmpty();
  }

  private void startResource(Exchange exchange, HttpResource resource, QueryStringDecoder url) {
    if (exchange.caller != null) {
      Response.Builder refusal =
          account.hasCapacity(0)
              ? exchange.caller.admitOperation(Role.READ, url.rawPath())
              : createMemoryRefusal();
      if (refusal != null) {
        exchange.setRefusal(refusal);
        return;
      }
    }
    awaitResponse(
        exchange,
        resource.handler().getContent(url).thenApply(HttpResource.Content::encodeResponse));
  }

  private static Response.Builder createMemoryRefusal() {
    return Responses.createUnknown(Responses.OVERLOADED, MemoryAccount.REFUSAL_MESSAGE);
  }

  private void awaitResponse(Exchange exchange, CompletableFuture<EncodedResponse> response) {
    response.whenCompleteAsync(
        (encoded, failure) -> {
          if (failure != null) {
            channel.pipeline().fireExceptionCaught(failure);
            return;
          }
          exchange.setResponse(encoded);
          advanceExchanges();
        },
        channel.eventLoop());
  }
}
