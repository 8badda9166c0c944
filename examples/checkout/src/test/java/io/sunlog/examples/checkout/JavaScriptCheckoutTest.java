package io.sunlog.examples.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.server.http.OpenApiDocument;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf(
    value = "isInstalledOrRequired",
    disabledReason = "run npm ci in client-ts and examples/checkout-js")
class JavaScriptCheckoutTest extends CheckoutContract {
  private static final Path SOURCE_DIRECTORY = Path.of("../checkout-js");
  private static final Path CLIENT_DIRECTORY = Path.of("../../client-ts");

  static boolean isInstalledOrRequired() {
    return (Files.isDirectory(SOURCE_DIRECTORY.resolve("node_modules/@sunlog/client"))
            && Files.isDirectory(CLIENT_DIRECTORY.resolve("node_modules")))
        || System.getenv("SUNLOG_REQUIRE_PROGRAMS") != null;
  }

  @BeforeAll
  static void buildClient(@TempDir Path directory) throws Exception {
    Path document =
        Files.writeString(directory.resolve("openapi.json"), OpenApiDocument.formatDocument());
    ProcessBuilder build = new ProcessBuilder("npm", "run", "build");
    build.environment().put("SUNLOG_OPENAPI_FILE", document.toString());
    Process process = build.directory(CLIENT_DIRECTORY.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void readsUseALeaseOnceAClockTokenIsOldEnough() throws Exception {
    var pin = SetPolicyRequest.newBuilder().setReadStrategy("lease").build();
    client.getAdmin().setPolicy(pin).join().getValueOrThrow();
    String script =
        """
        import { setTimeout as sleep } from 'node:timers/promises';
        import { SunlogClient } from '@sunlog/client';
        const client = new SunlogClient({ endpoints: [process.argv[1]] });
        const strategies = new Set();
        for (let attempt = 0; attempt < 600 && !strategies.has('lease'); attempt++) {
          strategies.add((await client.listEvents()).read_strategy);
          await sleep(50);
        }
        console.log([...strategies].join());
        client.close();
        """;
    Process process =
        new ProcessBuilder("node", "--input-type=module", "-e", script, formatEndpoints(""))
            .directory(SOURCE_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream()).hasContent("leader,lease");
  }

  @Override
  String formatEndpoints(String silentEndpoints) {
    return "http://" + (silentEndpoints + server.httpEndpoint()).replace(",", ",http://");
  }

  @Override
  List<String> getCommand() {
    return List.of("node", SOURCE_DIRECTORY.resolve("main.js").toString());
  }
}
