package io.sunlog.bench.run;

import io.sunlog.bench.workload.Announcement;
import io.sunlog.client.Admin;
import io.sunlog.client.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Announces a workload's sales to the controller shortly before they open. */
final class SaleAnnouncer {
  private static final Duration NOTICE = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Admin admin;
  private final long clockStartNanoTime;
  private final List<String> errors = new CopyOnWriteArrayList<>();
  private final Thread thread;

  SaleAnnouncer(List<Announcement> announcements, Admin admin, long clockStartNanoTime) {
    this.admin = admin;
    this.clockStartNanoTime = clockStartNanoTime;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("sale-announcer")
            .unstarted(() -> announceSales(announcements));
  }

  void startAnnouncing() {
    thread.start();
  }

  void stopAnnouncing() {
    thread.interrupt();
  }

  List<String> getErrors() {
    return List.copyOf(errors);
  }

  private void announceSales(List<Announcement> announcements) {
    try {
      for (Announcement announcement : announcements) {
        announceSale(announcement.region(), clockStartNanoTime + announcement.openingNanos());
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private void announceSale(String region, long openingNanoTime) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(openingNanoTime - NOTICE.toNanos() - System.nanoTime());
    while (true) {
      Duration delay = Duration.ofNanos(Math.max(0, openingNanoTime - System.nanoTime()));
      Result<?> result = admin.announceSale(region, delay).join();
      if (result instanceof Result.Ok<?>) {
        return;
      } else if (delay.isZero()) {
        errors.add("the announcement of the sale in " + region + " failed: " + result);
        return;
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }
}
