package io.sunlog.server.stream;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.ClientSecurity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the followers that a rotation serves in each millisecond of a simulated clock. */
class FollowerGroupTest implements StreamOutput {
  private static final int ROTATION_MILLIS = 400;
  private static final int PUBLICATION_MILLIS =
      ROTATION_MILLIS / FollowerGroup.PUBLICATIONS_PER_ROTATION;

  private boolean hasRequestLoad;
  private long updateCostMicros;
  private final MockTicker ticker = Ticker.newMockTicker();
  private final EmbeddedChannel channel = EmbeddedChannel.builder().ticker(ticker).build();
  private final DeliveryLoop loop =
      new DeliveryLoop(channel.eventLoop(), channel.eventLoop(), () -> hasRequestLoad);
  private final FollowerGroup group = new FollowerGroup(loop);
  private final List<Integer> servedIndexes = new ArrayList<>();

  @Test
  void servesEachFollowerOnceAtAConstantRate() {
    addFollowers(4000);
    ticker.advanceMillis(10_000);

    assertThat(runRotations(ROTATION_MILLIS, 1)).allMatch(count -> count <= 31);
    assertThat(servedIndexes).isEqualTo(IntStream.range(0, 4000).boxed().toList());
    assertThat(runRotations(ROTATION_MILLIS, 0)).containsOnly(0);
  }

  @Test
  void furtherPublicationsDoNotShortenTheRotation() {
    addFollowers(4000);

    runRotations(3 * ROTATION_MILLIS, Integer.MAX_VALUE);

    assertThat(servedIndexes).hasSizeBetween(11_970, 12_030);
    assertThat(servedIndexes.stream().filter(index -> index == 2000)).hasSize(3);
  }

  @Test
  void onlyFollowerIsServedAtOnceAndThenOnceInARotation() {
    addFollowers(1);

    List<Integer> counts = runRotations(2 * ROTATION_MILLIS, Integer.MAX_VALUE);

    assertThat(IntStream.range(0, counts.size()).filter(millis -> counts.get(millis) > 0))
        .containsExactly(0, ROTATION_MILLIS);
  }

  @Test
  void longPauseIsFollowedByAtMostOnePublicationsShareOfTheFollowers() {
    addFollowers(4000);
    runRotations(PUBLICATION_MILLIS, 1);
    servedIndexes.clear();
    // The publication arrives during the pause, and so precedes the overdue timer.
    group.wakeFollowers(MILLISECONDS.toNanos(ROTATION_MILLIS));
    ticker.advanceMillis(10_000);
    channel.runPendingTasks();
    channel.runPendingTasks();

    assertThat(servedIndexes).hasSizeBetween(1000, 1030);
  }

  /** HANG-378: these followers need twice the loop's time to be served in each rotation. */
  @Test
  void followersTakeOnlyAShareOfTheTimeBesideRequestsAndAreAllServed() {
    addFollowers(16_000);
    updateCostMicros = 50;
    hasRequestLoad = true;

    runRotations(3000, Integer.MAX_VALUE);

    assertThat(computeDeliveryShare()).isBetween(0.2, 0.26);
    assertThat(servedIndexes)
        .startsWith(IntStream.range(0, 16_000).boxed().toArray(Integer[]::new));
  }

  @Test
  void followersMayTakeMostOfTheTimeWithoutRequests() {
    addFollowers(16_000);
    updateCostMicros = 50;

    runRotations(1000, Integer.MAX_VALUE);

    assertThat(computeDeliveryShare()).isGreaterThan(0.8);
  }

  private double computeDeliveryShare() {
    return (double) MICROSECONDS.toNanos(updateCostMicros)
        * servedIndexes.size()
        / ticker.nanoTime();
  }

  /** Returns the number of followers served in each millisecond. */
  private List<Integer> runRotations(int durationMillis, int publicationCount) {
    List<Integer> counts = new ArrayList<>();
    for (int millis = 0; millis < durationMillis; millis++) {
      int earlierCount = servedIndexes.size();
      if (millis % PUBLICATION_MILLIS == 0 && millis / PUBLICATION_MILLIS < publicationCount) {
        group.wakeFollowers(MILLISECONDS.toNanos(ROTATION_MILLIS));
      }
      channel.runPendingTasks();
      channel.runPendingTasks();
      counts.add(servedIndexes.size() - earlierCount);
      ticker.advanceMillis(1);
    }
    return counts;
  }

  private void addFollowers(int followerCount) {
    var context =
        new Follower.Context(this, ClientSecurity.NONE.authenticateCaller(null), loop, 0, () -> {});
    Topic topic = new LogTopic(0, () -> {});
    for (int index : IntStream.range(0, followerCount).toArray()) {
      group.addFollower(
          new Follower(topic, context) {
            @Override
            int sendUpdates() {
              servedIndexes.add(index);
              ticker.advance(updateCostMicros, MICROSECONDS);
              return 1;
            }
          });
    }
  }

  @Override
  public void setListeners(Runnable writabilityListener, Runnable closeListener) {}

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public MemoryAccount getAccount() {
    throw new UnsupportedOperationException();
  }

  @Override
  public StreamMessage.Encoding getEncoding() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sendMessages(List<StreamMessage> messages) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void endStream(Response failure) {
    throw new UnsupportedOperationException();
  }
}
