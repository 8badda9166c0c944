package io.sunlog.bench.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The process that throttles one replica, with alternating SIGSTOP and SIGCONT, until either exits.
 * Its one argument is a JSON file that holds a {@link Configuration}.
 */
public final class ThrottleMain {
  /** The replica's process is stopped for {@code stallMs} after each {@code runMs}. */
  record Configuration(ProcessIdentity target, double stallMs, double runMs) {}

  private ThrottleMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Configuration configuration = JsonFiles.readFile(Path.of(arguments[0]), Configuration.class);
    ProcessIdentity target = configuration.target();
    while (target.isRunning()) {
      target.sendSignal(Signal.STOP);
      sleepMillis(configuration.stallMs());
      target.sendSignal(Signal.CONT);
      sleepMillis(configuration.runMs());
    }
  }

  private static void sleepMillis(double millis) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(Math.round(millis * 1e6)));
  }
}
