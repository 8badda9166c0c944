import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Session;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Open-loop callers with a deadline, which retry without backoff for 3 s. Prints each second's
 * answers. The Java client's transports send 20% writes; "stub" is a plain gRPC stub that reads,
 * "frames" a cheaper imitation of it without TLS, and "pool" a plain HTTP caller that reads, and
 * closes a connection at a timeout. With SUNLOG_TOKEN_FILE and SUNLOG_CA_FILE they use TLS.
 * -Dsenders=N divides the callers among N clients, stubs or pools, each with its own thread.
 *
 * <p>Usage: RetryStorm stream|grpc|http|stub|frames|pool HOST:PORT DEADLINE_MS RATExSECONDS...
 */
public final class RetryStorm {
  private static final long CALLER_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int MAX_CALLER_COUNT = 200_000;
  private static final GetSeatRequest READ = GetSeatRequest.newBuilder().setEventId("none").build();

  private interface Sender {
    void sendAttempt(long number, Consumer<Boolean> callback);
  }

  private record Caller(long number, long startNanos) {}

  public static void main(String[] arguments) throws Exception {
    Duration deadline = Duration.ofMillis(Long.parseLong(arguments[2]));
    Sender[] senders = new Sender[Integer.getInteger("senders", 1)];
    for (int index = 0; index < senders.length; index++) {
      senders[index] =
          switch (arguments[0]) {
            case "stub" -> createStubSender(arguments[1], deadline);
            case "frames" -> createFrameSender(arguments[1], deadline);
            case "pool" -> new HttpPool(arguments[1], deadline, readCredentials())::sendRead;
            default -> createClientSender(arguments[0], arguments[1], deadline);
          };
    }
    var failed = new ConcurrentLinkedQueue<Caller>();
    AtomicLong answeredCount = new AtomicLong();
    AtomicLong pendingCount = new AtomicLong();
    Consumer<Caller> start =
        caller -> {
          pendingCount.incrementAndGet();
          Sender sender = senders[(int) (caller.number() % senders.length)];
          sender.sendAttempt(
              caller.number(),
              answered -> {
                pendingCount.decrementAndGet();
                if (answered) {
                  answeredCount.incrementAndGet();
                } else {
                  failed.add(caller);
                }
              });
        };
    long callerCount = 0;
    for (String phase : List.of(arguments).subList(3, arguments.length)) {
      long rate = Long.parseLong(phase.split("x")[0]);
      System.out.print(rate + " a second:");
      for (int second = Integer.parseInt(phase.split("x")[1]); second > 0; second--) {
        long startNanos = System.nanoTime();
        long firstCount = callerCount;
        for (long now = startNanos; now - startNanos < 1e9; now = System.nanoTime()) {
          for (; callerCount - firstCount < (now - startNanos) * rate / 1e9; callerCount++) {
            if (pendingCount.get() < MAX_CALLER_COUNT) {
              start.accept(new Caller(callerCount, now));
            }
          }
          // A refusal inside the client takes no time, so retries are at most four times the rate.
          for (long count = Math.min(failed.size(), rate / 50); count > 0 && !failed.isEmpty(); ) {
            Caller caller = failed.remove();
            if (now - caller.startNanos() < CALLER_TIMEOUT_NANOS) {
              start.accept(caller);
              count--;
            }
          }
          Thread.sleep(5);
        }
        System.out.print(" " + answeredCount.getAndSet(0));
      }
      System.out.println();
    }
    System.exit(0);
  }

  /** Reconnects as a stub does. */
  private static Sender createFrameSender(String endpoint, Duration deadline) {
    FrameStub[] stub = {new FrameStub(endpoint, deadline, READ.toByteArray(), null)};
    return (number, callback) -> {
      if (!stub[0].isOpen()) {
        stub[0] = new FrameStub(endpoint, deadline, READ.toByteArray(), stub[0]);
      }
      stub[0].sendRead(number, callback);
    };
  }

  private static Credentials readCredentials() throws IOException {
    String tokenFile = System.getenv("SUNLOG_TOKEN_FILE");
    return tokenFile == null
        ? null
        : Credentials.readFiles(Path.of(System.getenv("SUNLOG_CA_FILE")), Path.of(tokenFile));
  }

  private static Sender createClientSender(String transport, String endpoint, Duration deadline)
      throws IOException, InterruptedException {
    SunlogClient client =
        SunlogClient.connect(
            new ClientOptions(List.of(endpoint))
                .setTransport(Transport.valueOf(transport.toUpperCase(Locale.ROOT)))
                .setMaxInFlightRequests(MAX_CALLER_COUNT)
                .setCredentials(readCredentials())
                .setTimeout(deadline));
    client.waitUntilReady(Duration.ofSeconds(30));
    List<Session> sessions = Stream.generate(client::createSession).limit(501).toList();
    Request read = Request.newBuilder().setGetSeat(READ).build();
    Request.Builder writeBuilder = Request.newBuilder();
    writeBuilder.getAppendRecordBuilder().setData(ByteString.copyFrom(new byte[32]));
    Request write = writeBuilder.build();
    return (number, callback) ->
        sessions
            .get((int) (number % sessions.size()))
            .submitRequest(
                number % 5 == 0 ? write : read,
                (_, response) -> callback.accept(isAnswer(response)));
  }

  private static Sender createStubSender(String endpoint, Duration deadline) throws IOException {
    var builder = NettyChannelBuilder.forTarget(endpoint).directExecutor();
    Credentials credentials = readCredentials();
    if (credentials == null) {
      builder.usePlaintext();
    } else {
      Metadata headers = new Metadata();
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
          credentials.getAuthorization());
      builder.sslContext(credentials.getGrpcContext());
      builder.intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
    }
    var stub = SunlogGrpc.newStub(builder.build());
    return (_, callback) ->
        stub.withDeadlineAfter(deadline.toNanos(), TimeUnit.NANOSECONDS)
            .getSeat(
                READ,
                new StreamObserver<>() {
                  private boolean answered;

                  @Override
                  public void onNext(Response response) {
                    answered = isAnswer(response);
                  }

                  @Override
                  public void onError(Throwable failure) {
                    callback.accept(false);
                  }

                  @Override
                  public void onCompleted() {
                    callback.accept(answered);
                  }
                });
  }

  private static boolean isAnswer(Response response) {
    return response.getOutcome() != Outcome.OUTCOME_UNKNOWN;
  }
}
