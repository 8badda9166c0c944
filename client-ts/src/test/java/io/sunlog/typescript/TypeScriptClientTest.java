package io.sunlog.typescript;

import static io.sunlog.typescript.ReplicaMain.HOST;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.GatewayConfiguration;
import io.sunlog.server.SunlogGateway;
import io.sunlog.server.http.OpenApiDocument;
import io.sunlog.server.security.ClientSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** Packs the client, installs the archive, and runs {@code test/} on three replica processes. */
@EnabledIf(value = "isInstalledOrRequired", disabledReason = "run npm ci in client-ts")
class TypeScriptClientTest {
  private static final int REPLICA_COUNT = 3;

  private final List<Process> processes = new ArrayList<>();
  private final ObjectNode cluster = JsonNodeFactory.instance.objectNode();
  @TempDir Path directory;

  static boolean isInstalledOrRequired() {
    return Files.isDirectory(Path.of("node_modules"))
        || System.getenv("SUNLOG_REQUIRE_PROGRAMS") != null;
  }

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void thePackedClientPassesItsTests() throws Exception {
    List<InetSocketAddress> addresses =
        LoopbackAddresses.findUnusedAddresses(3 * REPLICA_COUNT + 2);
    List<String> grpcEndpoints = new ArrayList<>();
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      grpcEndpoints.add(startReplica(replica, addresses));
    }
    InetSocketAddress httpAddress = addresses.getLast();
    cluster.putArray("gateways").addObject().put("http", formatUrl(httpAddress));
    Files.writeString(directory.resolve("cluster.json"), cluster.toString());
    Files.writeString(directory.resolve("openapi.json"), OpenApiDocument.formatDocument());

    runScript(
        """
        cp -R package.json tsconfig.json lib scripts test "$DIRECTORY"
        ln -s "$PWD/node_modules" "$DIRECTORY"
        cd "$DIRECTORY"
        npm pack
        cd test
        echo '{"type": "module"}' > package.json
        npm install --offline --no-audit --no-fund ../sunlog-client-*.tgz
        ../node_modules/.bin/tsc --noEmit --strict --skipLibCheck --module nodenext types.ts
        # A new project has no @types/node.
        ../node_modules/.bin/tsc --noEmit --strict --module nodenext --typeRoots absent \\
          node_modules/@sunlog/client/dist/index.d.ts
        """);
    try (var _ =
        new SunlogGateway(
            new GatewayConfiguration(
                ReplicaMain.CLUSTER_ID,
                "gateway",
                addresses.get(3 * REPLICA_COUNT),
                httpAddress,
                ClientSecurity.NONE,
                grpcEndpoints,
                null))) {
      runScript(
          """
          cd "$DIRECTORY/test"
          node --test retries.test.js openapi.test.js
          node --test cluster.test.js
          """);
    }
  }

  /** Returns its gRPC endpoint. */
  private String startReplica(int replica, List<InetSocketAddress> addresses) throws IOException {
    int grpcPort = addresses.get(REPLICA_COUNT + replica).getPort();
    InetSocketAddress httpAddress = addresses.get(2 * REPLICA_COUNT + replica);
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"),
                ReplicaMain.class.getName(),
                directory.resolve("replica-" + replica).toString(),
                String.valueOf(replica),
                String.valueOf(grpcPort),
                String.valueOf(httpAddress.getPort())));
    addresses.stream()
        .limit(REPLICA_COUNT)
        .forEach(address -> command.add(String.valueOf(address.getPort())));
    Process process =
        startProcess(new ProcessBuilder(command), Path.of("target", "replica-" + replica + ".log"));
    cluster
        .withArrayProperty("replicas")
        .addObject()
        .put("id", "replica-" + replica)
        .put("http", formatUrl(httpAddress))
        .put("pid", process.pid());
    return HOST + ":" + grpcPort;
  }

  private void runScript(String script) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-e", "-c", script);
    builder.environment().put("DIRECTORY", directory.toString());
    builder.environment().put("SUNLOG_OPENAPI_FILE", directory.resolve("openapi.json").toString());
    builder.environment().put("SUNLOG_CLUSTER_FILE", directory.resolve("cluster.json").toString());
    Path output = Path.of("target", "script.log");
    Process process = startProcess(builder, output);

    boolean succeeded = process.waitFor(4, TimeUnit.MINUTES) && process.exitValue() == 0;
    assertThat(succeeded).withFailMessage("%s%s", script, Files.readString(output)).isTrue();
  }

  private Process startProcess(ProcessBuilder builder, Path output) throws IOException {
    processes.add(builder.redirectErrorStream(true).redirectOutput(output.toFile()).start());
    return processes.getLast();
  }

  private static String formatUrl(InetSocketAddress address) {
    return "http://" + HOST + ":" + address.getPort();
  }
}
