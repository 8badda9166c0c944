package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.lang.reflect.Executable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class AsyncNodeSessionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final byte[] INCREMENT = CounterMachine.encodeValue(1);

  @TempDir private Path directory;

  @Test
  void commandsOfManyThreadsTakeEffectOnceThroughAnElection() throws IOException {
    int commandCount = 20_000;
    try (var cluster = new InProcessCluster(directory, 3, Limits.DEFAULT)) {
      cluster.startAllNodes();
      int leader = cluster.waitForLeader();
      var session = new AsyncNodeSession(cluster.getNode((leader + 1) % 3), TIMEOUT);

      var results =
          IntStream.range(0, commandCount)
              .parallel()
              .mapToObj(_ -> session.submitCommand(INCREMENT))
              .toList();
      cluster.stopNode(leader);

      assertThat(
              results.stream()
                  .mapToLong(result -> CounterMachine.decodeValue(result.join()))
                  .sorted()
                  .toArray())
          .isEqualTo(LongStream.rangeClosed(1, commandCount).toArray());
      assertThat(session.submitQuery(new byte[0]).join())
          .isEqualTo(CounterMachine.encodeValue(commandCount));
    }
  }

  @Test
  void queueIsBoundedAndFailsWithoutEffectWhenTheReplicaStops() throws IOException {
    try (var cluster = new InProcessCluster(directory, 3, Limits.DEFAULT)) {
      var session = new AsyncNodeSession(cluster.startNode(0), TIMEOUT);
      var queued =
          Stream.generate(() -> session.submitCommand(INCREMENT))
              .limit(AsyncNodeSession.MAX_QUEUED_COUNT)
              .toList();
      assertThat(session.submitCommand(INCREMENT).exceptionNow())
          .hasMessageContaining("OVERLOADED");

      cluster.stopNode(0);

      assertThat(queued.stream().map(result -> result.handle((_, failure) -> failure).join()))
          .allMatch(
              failure ->
                  failure instanceof RequestFailedException failed && !failed.isOutcomeUnknown());
    }
  }

  @Test
  void commandPageOmitsResendsAndProtocolEntries() throws IOException {
    try (var cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      cluster.startAllNodes();
      SunlogNode node = cluster.getNode(0);
      Request write = cluster.createWrite(0, INCREMENT);
      long index = cluster.executeRequest(0, write, Outcome.Written.class).index();
      cluster.executeRequest(0, write, Outcome.Written.class);
      cluster.waitUntil(() -> node.getLastFeedIndex() > index);

      CommandPage page = node.readCommands(node.getFirstFeedIndex(), 100);

      assertThat(page.commands())
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("logTimeMillis")
          .containsExactly(new CommandPage.ExecutedCommand(index, 0, INCREMENT, INCREMENT));
      assertThat(page.nextIndex()).isEqualTo(index + 2);
      assertThat(node.isReady() && node.isLeader() && !node.isDrained()).isTrue();
      node.startDrain();
      cluster.waitUntil(node::isDrained);
    }
  }

  @Test
  void callbackSeesItsCommitInTheStatusWhileOtherRequestsArePending() throws IOException {
    try (var cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      cluster.startAllNodes();
      SunlogNode node = cluster.getNode(0);
      List<CompletableFuture<Long>> statusLags = new ArrayList<>();
      for (int count = 0; count < 1000; count++) {
        CompletableFuture<Long> lag = new CompletableFuture<>();
        node.submit(
            cluster.createWrite(0, INCREMENT),
            outcome ->
                lag.complete(((Outcome.Written) outcome).index() - node.getStatus().commitIndex()));
        statusLags.add(lag);
        LockSupport.parkNanos(1000);
      }

      assertThat(statusLags.stream().map(CompletableFuture::join)).allMatch(lag -> lag <= 0);
    }
  }

  @Test
  void stableApiUsesNoCoreType() {
    Stream<Class<?>> types =
        Stream.of(
            SunlogNode.class,
            NodeBuilder.class,
            Backups.class,
            NodeSession.class,
            AsyncNodeSession.class,
            RequestFailedException.class,
            CommandPage.class,
            CommandPage.ExecutedCommand.class);

    List<String> signatures =
        types
            .flatMap(
                type ->
                    Stream.<Executable>concat(
                        Stream.of(type.getMethods()), Stream.of(type.getConstructors())))
            .filter(
                member ->
                    member.isAnnotationPresent(StableApi.class)
                        || member.getDeclaringClass().isAnnotationPresent(StableApi.class))
            .map(Executable::toGenericString)
            .toList();

    assertThat(signatures)
        .hasSizeGreaterThan(20)
        .noneMatch(signature -> signature.contains("io.sunlog.core"));
  }
}
