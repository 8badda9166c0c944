package io.sunlog.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TopicTest {
  private final SeatTopic topic = new SeatTopic(new SeatBudget(1 << 20, () -> {}), () -> {});
  private int indexRequestCount;

  @Test
  void asksAnIdleSourceForItsIndexOnlyWhileANewFollowerWaits() {
    topic.subscription =
        new StreamSource.Subscription() {
          @Override
          public void cancel() {}

          @Override
          public void requestIndex() {
            indexRequestCount++;
          }
        };
    topic.replaceStates(new ResumeToken(5, "a"), new byte[] {'f'}, 5, List.of());
    publishBarrier(1, 5, 0);
    publishBarrier(2, 6, 1000);
    assertThat(indexRequestCount).isZero();

    topic.requestedBarrierNumber = 3;
    publishBarrier(3, 7, 1010);
    publishBarrier(3, 7, 1020);
    assertThat(indexRequestCount).isOne();

    topic.applyChanges(List.of(), 7);
    publishBarrier(3, 7, 1030);
    assertThat(topic.getView().confirmation().barrierNumber()).isEqualTo(3);
    publishBarrier(4, 8, 2000);
    assertThat(indexRequestCount).isOne();
  }

  @Test
  void wakesItsFollowersAtEachBarrierWhileTheSourceIsSilent() {
    topic.replaceStates(new ResumeToken(5, "a"), new byte[] {'f'}, 5, List.of());
    publishBarrier(1, 5, 0);
    publishBarrier(2, 6, 1000);
    var third = new Topic.Confirmation(3, 7, 2_000_000_000);

    assertThat(topic.publishUpdates(third, third.timeNanos())).isTrue();
    assertThat(topic.publishUpdates(third, third.timeNanos())).isFalse();
  }

  private void publishBarrier(long number, long index, long nowMillis) {
    long nowNanos = TimeUnit.MILLISECONDS.toNanos(nowMillis);
    topic.publishUpdates(new Topic.Confirmation(number, index, nowNanos), nowNanos);
  }
}
