package io.sunlog.examples.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.SetPolicyRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(value = "isInstalledOrRequired", disabledReason = "run npm ci in examples/checkout-js")
class JavaScriptCheckoutTest extends CheckoutContract {
  private static final Path SOURCE_DIRECTORY = Path.of("../checkout-js");

  static boolean isInstalledOrRequired() {
    return Files.isDirectory(SOURCE_DIRECTORY.resolve("node_modules"))
        || System.getenv("SUNLOG_REQUIRE_PROGRAMS") != null;
  }

  @Test
  void readsUseALeaseOnceAClockTokenIsOldEnough() throws Exception {
    var pin = SetPolicyRequest.newBuilder().setReadStrategy("lease").build();
    client.getAdmin().setPolicy(pin).join().getValueOrThrow();
    String script =
        """
        import { setTimeout as sleep } from 'node:timers/promises';
        import { Client } from './client.js';
        const client = new Client([process.argv[1]], {});
        const strategies = new Set();
        for (let attempt = 0; attempt < 600 && !strategies.has('lease'); attempt++) {
          strategies.add((await client.callMethod('ListEvents', {})).readStrategy);
          await sleep(50);
        }
        console.log([...strategies].join());
        client.close();
        """;
    Process process =
        new ProcessBuilder("node", "--input-type=module", "-e", script, endpoint)
            .directory(SOURCE_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream()).hasContent("leader,lease");
  }

  @Override
  List<String> getCommand() {
    return List.of("node", SOURCE_DIRECTORY.resolve("main.js").toString());
  }
}
