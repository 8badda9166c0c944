package io.sunlog.cli.inventory;

import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.client.Inventory;
import io.sunlog.client.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The options of a read of the inventory, as a picocli mixin. */
final class ReadOptions {
  @Option(
      names = "--max-staleness-ms",
      paramLabel = "N",
      description = "Accept a state that is up to N ms old, which needs no leader. Default: 0.")
  private int maxStalenessMillis;

  /** Runs {@code read} as {@link RemoteOptions#runOperation} does. */
  <T> void runRead(
      RemoteOptions remote, Function<Inventory, Result<T>> read, Function<T, String> formatter)
      throws IOException {
    if (maxStalenessMillis < 0) {
      throw remote.createUsageError(
          "--max-staleness-ms " + maxStalenessMillis + " must not be negative");
    }
    remote.runOperation(
        client -> {
          Result<T> result =
              read.apply(
                  client.getInventory().withMaxStaleness(Duration.ofMillis(maxStalenessMillis)));
          if (result.response().hasStalenessMs() && !remote.isJson()) {
            remote.printWarning(
                "the state is up to " + result.response().getStalenessMs() + " ms old");
          }
          return result;
        },
        formatter);
  }
}
