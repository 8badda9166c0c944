package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.cli.CommandProcesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A JVM reads its cache policy once, so the replica runs in a process of its own. */
@EnabledOnOs(OS.LINUX)
class HostNameTest {
  /**
   * Each of three links connects at most every 320 ms after its first five attempts, so this many
   * take over 7 s. The JVM's default cache allows about 290.
   */
  private static final int MAX_ATTEMPTS_AT_FORMER_ADDRESS = 90;

  @Test
  void replicaFollowsAPeerWhoseNameHasANewAddress(@TempDir Path directory) throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 2);
        ServerSocket peer = new ServerSocket(0)) {
      peer.setSoTimeout(60_000);
      String document =
          deployment.formatDocument().replaceFirst("a-2: .*", "a-2: peer:" + peer.getLocalPort());
      assertThat(deployment.executeInit(document).error()).isEmpty();
      Path hostsFile = Files.writeString(directory.resolve("names"), "127.0.0.1 peer localhost\n");
      Process replica =
          CommandProcesses.createProcessBuilder(
                  List.of("serve", "--config=" + deployment.getReplicaFile(0, "sunlog.yaml")),
                  "-Djdk.net.hosts.file=" + hostsFile)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("replica.log").toFile())
              .start();
      try {
        InetAddress formerAddress = acceptAndClose(peer);
        Files.writeString(hostsFile, "127.0.0.1 localhost\n127.0.0.2 peer\n");

        for (int attemptCount = 0; acceptAndClose(peer).equals(formerAddress); attemptCount++) {
          assertThat(attemptCount).isLessThan(MAX_ATTEMPTS_AT_FORMER_ADDRESS);
        }
      } finally {
        replica.destroyForcibly().waitFor();
      }
    }
  }

  /** Returns the address to which the next connection was made. */
  private static InetAddress acceptAndClose(ServerSocket listener) throws IOException {
    try (Socket socket = listener.accept()) {
      return socket.getLocalAddress();
    }
  }
}
