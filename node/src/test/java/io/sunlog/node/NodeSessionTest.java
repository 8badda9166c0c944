package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class NodeSessionTest {
  private static final byte[] BYTES = {7};
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final Outcome FIRST_ID = new Outcome.ClientIdIssued(new ClientId(1, 1));
  private static final Outcome SECOND_ID = new Outcome.ClientIdIssued(new ClientId(2, 2));
  private static final Outcome UNKNOWN = new Outcome.Unknown(Outcome.Reason.NO_LEADER);
  private static final Outcome WRITTEN = new Outcome.Written(5, BYTES);

  private final List<Payload.ClientCommand> commands = new ArrayList<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  private volatile Duration writeDuration = Duration.ZERO;

  /** Returns a session whose node answers with {@code outcomes}, in order. */
  @SuppressWarnings("unchecked")
  private NodeSession createSession(Duration timeout, Outcome... outcomes) {
    Iterator<Outcome> remaining = List.of(outcomes).iterator();
    Object node =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SunlogNode.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getTerminationFuture")) {
                return termination;
              }
              if (arguments[0] instanceof Request.Write write) {
                commands.add(write.command());
                Thread.sleep(writeDuration);
              }
              ((Consumer<Outcome>) arguments[1]).accept(remaining.next());
              return null;
            });
    return new NodeSession((SunlogNode) node, timeout);
  }

  private static RequestFailedException catchFailure(NodeSession session) {
    return catchThrowableOfType(RequestFailedException.class, () -> session.executeCommand(BYTES));
  }

  @Test
  void retriesACommandWithTheSameSequence() throws Exception {
    NodeSession session = createSession(LONG_TIMEOUT, FIRST_ID, UNKNOWN, WRITTEN, WRITTEN);

    assertThat(session.executeCommand(BYTES)).isEqualTo(BYTES);
    session.executeCommand(BYTES);

    assertThat(commands).extracting(Payload.ClientCommand::sequence).containsExactly(1L, 1L, 2L);
    assertThat(commands.getLast().firstUnansweredSequence()).isEqualTo(2);
  }

  @Test
  void reportsAnUnknownOutcomeOnlyIfTheCommandMayHaveRun() {
    Outcome refused = new Outcome.Refused("too large");
    NodeSession session = createSession(LONG_TIMEOUT, FIRST_ID, refused, UNKNOWN, refused);

    assertThat(catchFailure(session).isOutcomeUnknown()).isFalse();
    assertThat(catchFailure(session).isOutcomeUnknown()).isTrue();
  }

  @Test
  void stopsRetryingAtTheTimeoutAndWhenTheNodeHasStopped() {
    // The backoff allows at most 9 attempts in 2 s.
    Outcome[] outcomes = new Outcome[11];
    Arrays.fill(outcomes, UNKNOWN);
    outcomes[0] = FIRST_ID;
    outcomes[10] = WRITTEN;
    assertThat(catchFailure(createSession(Duration.ofSeconds(2), outcomes)))
        .hasMessageContaining("NO_LEADER")
        .returns(true, RequestFailedException::isOutcomeUnknown);

    termination.complete(null);
    assertThat(catchFailure(createSession(LONG_TIMEOUT, UNKNOWN)).isOutcomeUnknown()).isFalse();
  }

  @Test
  void doesNotRetryAnAttemptThatEndsAfterTheTimeout() {
    writeDuration = Duration.ofMillis(500);

    assertThat(catchFailure(createSession(writeDuration, FIRST_ID, UNKNOWN, WRITTEN))).isNotNull();
    assertThat(commands).hasSizeLessThan(2);
  }

  @Test
  void takesANewIdAfterAnExpiryWithoutRepeatingTheCommand() throws Exception {
    NodeSession session =
        createSession(LONG_TIMEOUT, FIRST_ID, new Outcome.SessionExpired(), SECOND_ID, WRITTEN);

    assertThat(catchFailure(session).isOutcomeUnknown()).isTrue();
    session.executeCommand(BYTES);

    assertThat(commands)
        .extracting(command -> command.clientId().issueIndex())
        .containsExactly(1L, 2L);
  }
}
