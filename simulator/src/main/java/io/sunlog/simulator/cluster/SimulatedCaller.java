package io.sunlog.simulator.cluster;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.simulator.invariant.MachineClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A client's machine: its own clock, and the clock tokens that it has from each gateway. */
public final class SimulatedCaller {
  /** A token, with the time on this caller's clock at which its request was sent. */
  private record ReceivedToken(ClockToken token, long requestNanos) {}

  private final MachineClock clock;
  private final Map<Integer, ArrayDeque<ReceivedToken>> tokensByGateway = new HashMap<>();

  /** By default a token precedes every valid promise, so that its age ends no lease early. */
  private long minTokenAgeNanos = Timeouts.MAX_LEASE_NANOS;

  private boolean sendsTokens = true;

  /** {@code trueClock} is the cluster's time. */
  public SimulatedCaller(LongSupplier trueClock) {
    clock = new MachineClock(trueClock, 1);
  }

  public MachineClock getClock() {
    return clock;
  }

  /** Makes reads return the newest token of at least {@code age}, or the oldest if none is. */
  public void setMinTokenAge(Duration age) {
    minTokenAgeNanos = age.toNanos();
  }

  public void setSendsTokens(boolean sendsTokens) {
    this.sendsTokens = sendsTokens;
  }

  public ClockToken getNewestToken(int gateway) {
    return getTokens(gateway).getLast().token();
  }

  /** Returns the receiver of the token for a request that is sent to {@code gateway} now. */
  Consumer<ClockToken> createTokenReceiver(int gateway) {
    long requestNanos = clock.getNanos();
    return token -> {
      ArrayDeque<ReceivedToken> tokens = getTokens(gateway);
      if (!tokens.isEmpty() && tokens.getLast().token().bootId() != token.bootId()) {
        tokens.clear();
      }
      tokens.addLast(new ReceivedToken(token, requestNanos));
    };
  }

  /** Returns {@code request} with this caller's time, if it is a read that has none. */
  Request addCallerTime(int gateway, Request request) {
    return switch (request) {
      case Request.Read read when read.callerTime() == null ->
          new Request.Read(read.query(), createCallerTime(gateway));
      case Request.ReadBarrier barrier when barrier.callerTime() == null ->
          new Request.ReadBarrier(createCallerTime(gateway));
      default -> request;
    };
  }

  private @Nullable CallerTime createCallerTime(int gateway) {
    ArrayDeque<ReceivedToken> tokens = getTokens(gateway);
    if (!sendsTokens || tokens.isEmpty()) {
      return null;
    }
    long nowNanos = clock.getNanos();
    ReceivedToken chosen = tokens.removeFirst();
    while (!tokens.isEmpty() && nowNanos - tokens.getFirst().requestNanos() >= minTokenAgeNanos) {
      chosen = tokens.removeFirst();
    }
    tokens.addFirst(chosen);
    return new CallerTime(chosen.token(), nowNanos - chosen.requestNanos());
  }

  private ArrayDeque<ReceivedToken> getTokens(int gateway) {
    return tokensByGateway.computeIfAbsent(gateway, _ -> new ArrayDeque<>());
  }
}
