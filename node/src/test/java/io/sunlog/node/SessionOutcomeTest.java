package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.log.AppliedEntry.Disposition;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An {@link AsyncNodeSession} on a node whose outcomes the test delivers. */
class SessionOutcomeTest {
  private static final byte[] COMMAND = {1};
  private static final byte[] MALFORMED_COMMAND = {};
  private static final Outcome WRITTEN = new Outcome.Written(1, new byte[0]);
  private static final Outcome EXPIRED = new Outcome.SessionExpired();

  private record Attempt(Payload.ClientCommand command, Consumer<Outcome> callback) {}

  private final List<Attempt> attempts = new ArrayList<>();
  private final AsyncNodeSession session = createSession(Duration.ofHours(1));
  private int issuedIdCount;
  private @Nullable Error scopeError;

  /** If set, answers each write during its submission, as a gateway's refusal does. */
  private volatile @Nullable Function<Payload.ClientCommand, Outcome> writeHandler;

  @Test
  void expiryOfAFencedCommandKeepsTheIdThatFencesALaterOne() {
    session.submitCommand(COMMAND).cancel(false);
    var second = session.submitCommand(COMMAND);
    attempts.get(1).callback().accept(WRITTEN);
    session.submitCommand(COMMAND).cancel(false);

    attempts.get(0).callback().accept(EXPIRED);
    var _ = session.submitCommand(COMMAND);

    assertThat(second).isCompleted();
    Payload.ClientCommand cancelled = attempts.get(2).command();
    Payload.ClientCommand last = attempts.get(3).command();
    assertThat(last.clientId()).isEqualTo(cancelled.clientId());
    assertThat(last.firstUnansweredSequence()).isGreaterThan(cancelled.sequence());
  }

  @Test
  void pendingCommandDoesNotRetainTheResultOfALaterOne() {
    var first = session.submitCommand(COMMAND);
    var delivered = session.submitCommand(COMMAND).thenApply(WeakReference::new);

    attempts.remove(1).callback().accept(WRITTEN);
    System.gc();

    assertThat(delivered.join().get()).isNull();
    attempts.getFirst().callback().accept(WRITTEN);
    assertThat(first).isCompleted();
  }

  @Test
  void windowOfLargeCommandsFitsThePendingBytesOfTheSmallestHeap() {
    byte[] command = new byte[50_000];
    int commandCount = 400;
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    for (int index = 0; index < commandCount; index++) {
      results.add(session.submitCommand(command));
    }
    int windowSize = attempts.size();
    assertThat(windowSize).isGreaterThan(1);
    assertThat((long) windowSize * command.length)
        .isLessThan(Limits.DEFAULT.withHeapBytes(1).getMaxPendingBytes());

    // The cluster keeps these results while the first sequence is unanswered.
    for (int index = 1; index < windowSize; index++) {
      attempts.get(index).callback().accept(WRITTEN);
    }
    assertThat(attempts.size()).isEqualTo(windowSize);

    attempts.getFirst().callback().accept(WRITTEN);
    assertThat(attempts.size()).isEqualTo(2 * windowSize);
    for (int index = windowSize; index < commandCount; index++) {
      attempts.get(index).callback().accept(WRITTEN);
    }
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }

  /** The eviction of a later sequence's result would expire the refused one. */
  @Test
  void noSequenceOvertakesOneThatTheGatewayRefused() {
    List<Long> sequences = new CopyOnWriteArrayList<>();
    AtomicBoolean overloaded = new AtomicBoolean(true);
    writeHandler =
        command -> {
          sequences.add(command.sequence());
          return overloaded.get() || sequences.size() < 3
              ? new Outcome.Unknown(Outcome.Reason.OVERLOADED)
              : WRITTEN;
        };

    var results = List.of(session.submitCommand(COMMAND), session.submitCommand(COMMAND));
    overloaded.set(false);

    assertThat(results)
        .allSatisfy(result -> assertThat(result).succeedsWithin(Duration.ofMinutes(1)));
    assertThat(sequences).isSorted().startsWith(1L, 1L, 1L).endsWith(1L, 2L);
  }

  @Test
  void commandThatIsDelayedAfterItsAdmissionDoesNotExpire() {
    SessionTable table = new SessionTable(Limits.DEFAULT);
    table.setMemoryBudget(8 << 20);
    var delayed = session.submitCommand(COMMAND);
    for (int count = 0; count < 200; count++) {
      var _ = session.submitCommand(COMMAND);
    }

    // The first attempt is applied last.
    for (int index = 1; index <= attempts.size(); index++) {
      Attempt attempt = attempts.get(index % attempts.size());
      var execution = table.applyCommand(index, attempt.command(), () -> new byte[50_000]);
      attempt
          .callback()
          .accept(execution.disposition() == Disposition.SESSION_EXPIRED ? EXPIRED : WRITTEN);
    }

    assertThat(delayed).isCompleted();
  }

  @Test
  void evictedIdIsReplacedOnceItsLastSequenceHasExpired() {
    var _ = session.submitCommand(COMMAND);
    session.submitCommand(COMMAND).cancel(false);
    attempts.get(0).callback().accept(EXPIRED);

    var _ = session.submitCommand(COMMAND);
    assertThat(attempts).hasSize(2);
    attempts.get(1).callback().accept(EXPIRED);

    assertThat(attempts.get(2).command().clientId())
        .isNotEqualTo(attempts.get(1).command().clientId());
  }

  @Test
  void exceptionOfTheScopeMethodFailsOnlyItsCommand() {
    var _ = session.submitCommand(COMMAND);

    assertFailedWithoutEffect(session.submitCommand(MALFORMED_COMMAND), "no key");
    var next = session.submitCommand(COMMAND);
    attempts.get(1).callback().accept(WRITTEN);

    assertThat(next).isCompleted();
  }

  @Test
  void errorOfTheScopeMethodFailsOnlyItsCommand() {
    scopeError = new NoClassDefFoundError("no decoder");

    assertThatCode(() -> assertFailedWithoutEffect(session.submitCommand(COMMAND), "no decoder"))
        .doesNotThrowAnyException();

    scopeError = null;
    var next = session.submitCommand(COMMAND);
    attempts.getFirst().callback().accept(WRITTEN);
    assertThat(next).isCompleted();
  }

  @Test
  void queuedCommandIsNotSentAfterItsTimeout() {
    assertFailedWithoutEffect(createSession(Duration.ofNanos(1)).submitCommand(COMMAND), "TIMEOUT");

    assertThat(attempts).isEmpty();
  }

  private static void assertFailedWithoutEffect(CompletableFuture<byte[]> result, String text) {
    assertThat(result).isCompletedExceptionally();
    assertThat(result.exceptionNow())
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            RequestFailedException.class,
            failure -> assertThat(failure.isOutcomeUnknown()).isFalse());
  }

  @SuppressWarnings("unchecked") // The second parameter of submit has this type.
  private AsyncNodeSession createSession(Duration timeout) {
    var node =
        (SunlogNode)
            Proxy.newProxyInstance(
                SunlogNode.class.getClassLoader(),
                new Class<?>[] {SunlogNode.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("getTerminationFuture")) {
                    return new CompletableFuture<Void>();
                  }
                  assertThat(method.getName()).isEqualTo("submit");
                  handleRequest((Request) arguments[0], (Consumer<Outcome>) arguments[1]);
                  return null;
                });
    return new AsyncNodeSession(node, timeout);
  }

  private void handleRequest(Request request, Consumer<Outcome> callback) {
    if (!(request instanceof Request.Write(Payload.ClientCommand command))) {
      callback.accept(new Outcome.ClientIdIssued(new ClientId(++issuedIdCount, 1)));
    } else if (writeHandler != null) {
      callback.accept(writeHandler.apply(command));
    } else if (scopeError != null) {
      throw scopeError;
    } else if (command.command().length == 0) {
      throw new IllegalArgumentException("the command has no key");
    } else {
      attempts.add(new Attempt(command, callback));
    }
  }
}
