package io.sunlog.core.transfer;

import static io.sunlog.core.model.support.Timeouts.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Runs a transfer in simulated time over one FIFO link. */
final class TransferPacerTest implements Effects {
  private record Response(TransferPacer.Permit permit, long arrivalNanos) {}

  private record Result(double megabytesPerSecond, double maxQueueMillis) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private int durationSeconds = 20;
  private boolean timesOutFirst;

  @Test
  void usesMostOfACappedLinkWithAShortQueue() {
    Result result = runTransfer(12.5, _ -> MILLISECOND);

    assertThat(result.megabytesPerSecond()).isGreaterThan(10);
    assertThat(result.maxQueueMillis()).isLessThan(6);
  }

  @Test
  void isFastOnAFastLink() {
    assertThat(runTransfer(1250, _ -> 30 * MILLISECOND).megabytesPerSecond()).isGreaterThan(200);
  }

  @Test
  void doesNotMistakeABusySourceForAQueue() {
    // The source is undisturbed for 100 ms of each second, and otherwise up to 20 ms late.
    Result result =
        runTransfer(
            12.5,
            nowNanos ->
                nowNanos / MILLISECOND % 1000 < 100
                    ? MILLISECOND
                    : random.nextLong(3 * MILLISECOND, 20 * MILLISECOND));

    assertThat(result.megabytesPerSecond()).isGreaterThan(2);
  }

  @Test
  void startsFastAfterATimeoutOfItsFirstRequest() {
    durationSeconds = 2;
    timesOutFirst = true;

    assertThat(runTransfer(1250, _ -> 20 * MILLISECOND).megabytesPerSecond()).isGreaterThan(20);
  }

  private Result runTransfer(double linkMegabytesPerSecond, LongUnaryOperator getRoundTripNanos) {
    Membership membership = new Membership(List.of(new Membership.Member("only-1", "only")));
    ReplicaContext context =
        new ReplicaContext(
            new ReplicaOptions(membership, 0, 1, TuningPolicy.AUTOMATIC, Limits.DEFAULT),
            random,
            this,
            new ClockReading(0, 0));
    TransferPacer pacer = new TransferPacer(context, /* urgent= */ false);
    if (timesOutFirst) {
      pacer.recordTimeout();
    }
    ArrayDeque<Response> responses = new ArrayDeque<>();
    long requestedBytes = 0;
    long busyUntilNanos = 0;
    long maxQueueNanos = 0;
    for (long nowNanos = 0; nowNanos < durationSeconds * 1000L * MILLISECOND; nowNanos += 100_000) {
      context.advanceClocks(new ClockReading(nowNanos, nowNanos));
      while (!responses.isEmpty() && responses.getFirst().arrivalNanos() <= nowNanos) {
        Response response = responses.removeFirst();
        response.permit().recordResponse(response.permit().sizeBytes(), /* timed= */ true);
      }
      for (int sizeBytes; (sizeBytes = pacer.getRequestBytes()) > 0; requestedBytes += sizeBytes) {
        maxQueueNanos = Math.max(maxQueueNanos, busyUntilNanos - nowNanos);
        busyUntilNanos =
            Math.max(busyUntilNanos, nowNanos) + (long) (1e3 * sizeBytes / linkMegabytesPerSecond);
        long arrivalNanos = busyUntilNanos + getRoundTripNanos.applyAsLong(nowNanos);
        responses.addLast(new Response(pacer.recordRequest(sizeBytes), arrivalNanos));
      }
    }
    return new Result(requestedBytes / 1e6 / durationSeconds, maxQueueNanos / 1e6);
  }

  @Override
  public void sendMessage(int recipients, Message message) {}

  @Override
  public void submitDiskRequest(DiskRequest request) {}

  @Override
  public void reportEvent(ProtocolEvent event, String detail) {}
}
