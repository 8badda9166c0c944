package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Sends equal reads of a large event's summary as one request. A call joins only a request that has
 * not been sent, so the shared answer is linearizable for each. Owned by the event loop. See
 * journal/shared-summary-reads.md.
 */
final class SharedReads {
  /** A summary with fewer sections costs less than its request. */
  private static final int MIN_SECTION_COUNT = 16;

  /** The interval between equal requests. A section takes a fifth of this to receive and parse. */
  private static final long INTERVAL_NANOS_PER_SECTION = 1000;

  private static final long MAX_INTERVAL_NANOS = MICROSECONDS.toNanos(4000);

  /** Applies until the first answer, as a round trip's reads of a large event would all queue. */
  private static final long INITIAL_INTERVAL_NANOS = MICROSECONDS.toNanos(2000);

  private static final int MAX_SERIES_COUNT = 256;

  /** Above the size of a valid read. A series retains its request after the answer. */
  private static final int MAX_REQUEST_BYTES = 512;

  /** The calls with one request. */
  private static final class Series {
    /** 0 if the answer is small. */
    long intervalNanos = INITIAL_INTERVAL_NANOS;

    long lastSendNanos;
    List<Call> unsentCalls = new ArrayList<>();
  }

  private final EventLoop loop;
  private final Consumer<Call> sender;
  private final Map<Request, Series> seriesByRequest = new LinkedHashMap<>(16, 0.75f, true);
  private final Queue<Series> dueSeries = new ArrayDeque<>();

  SharedReads(EventLoop loop, Consumer<Call> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Takes {@code call}, and returns true, if it repeats a request whose answer may be large. */
  boolean offerCall(Call call, long nowNanos) {
    if (!isSharable(call)) {
      return false;
    }
    Series series = seriesByRequest.get(call.request);
    if (series == null) {
      addSeries(call.request, nowNanos);
      return false;
    }
    if (series.intervalNanos == 0) {
      return false;
    }
    series.unsentCalls.add(call);
    if (series.unsentCalls.size() == 1) {
      long delayNanos = series.lastSendNanos + series.intervalNanos - nowNanos;
      if (delayNanos > 0) {
        var unused = loop.schedule(() -> sendCalls(series), delayNanos, NANOSECONDS);
      } else {
        dueSeries.add(series);
      }
    }
    return true;
  }

  /** Sends the calls whose interval had already ended when they were offered. */
  void sendDueCalls() {
    for (Series series = dueSeries.poll(); series != null; series = dueSeries.poll()) {
      sendCalls(series);
    }
  }

  /** Records the size of the final {@code response} of {@code call}. */
  void recordResponse(Call call, Response response) {
    Series series =
        isSharable(call) && response.hasEvent() ? seriesByRequest.get(call.request) : null;
    if (series != null) {
      int sectionCount = response.getEvent().getSectionsCount();
      series.intervalNanos =
          sectionCount < MIN_SECTION_COUNT
              ? 0
              : Math.min(sectionCount * INTERVAL_NANOS_PER_SECTION, MAX_INTERVAL_NANOS);
    }
  }

  private void addSeries(Request request, long nowNanos) {
    Series series = new Series();
    series.lastSendNanos = nowNanos;
    seriesByRequest.put(request, series);
    if (seriesByRequest.size() > MAX_SERIES_COUNT) {
      // Its unsent calls remain scheduled.
      seriesByRequest.remove(seriesByRequest.keySet().iterator().next());
    }
  }

  private static boolean isSharable(Call call) {
    return call.request.hasGetEvent()
        && call.pinnedGateway == null
        && call.request.getSerializedSize() <= MAX_REQUEST_BYTES;
  }

  private void sendCalls(Series series) {
    List<Call> calls = series.unsentCalls;
    series.unsentCalls = new ArrayList<>();
    series.lastSendNanos = loop.ticker().nanoTime();
    // The newest call has the latest timeout, so no other ends before its own.
    Call sent = calls.remove(calls.size() - 1);
    if (!sent.completed) {
      sent.sharingCalls = calls;
      sender.accept(sent);
    }
  }
}
