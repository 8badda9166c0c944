package io.sunlog.node.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class HostNameCacheTest {
  private static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";

  @Test
  @ExpectedToFail(value = "HANG-27", withExceptions = AssertionError.class)
  void resolvesAPeersNewAddressAlthoughTheProgramHasResolvedANameBefore(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 peer localhost\n");
    Process program =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-D" + HOSTS_FILE_PROPERTY + "=" + hostsFile,
                "-cp",
                System.getProperty("java.class.path"),
                EmbeddingProgram.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    String address = new String(program.getInputStream().readAllBytes(), UTF_8);
    if (program.waitFor() != 0) {
      throw new IllegalStateException("EmbeddingProgram exited with " + program.exitValue());
    }

    assertThat(address).isEqualTo("127.0.0.2");
  }

  /** Prints the address of a peer after a change. The JVM's cache needs a process of its own. */
  static final class EmbeddingProgram {
    private EmbeddingProgram() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      var _ = InetAddress.getByName("localhost");
      HostNameCache.limitTimeToLive();
      InetSocketAddress peer = InetSocketAddress.createUnresolved("peer", 1);
      var _ = Sockets.resolveAddress(peer);
      Files.writeString(Path.of(System.getProperty(HOSTS_FILE_PROPERTY)), "127.0.0.2 peer\n");
      // The limited time to live is 1 s, and the default 30 s.
      Thread.sleep(Duration.ofMillis(1100));
      System.out.print(Sockets.resolveAddress(peer).getAddress().getHostAddress());
    }
  }
}
