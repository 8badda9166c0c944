package io.sunlog.node.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HostNameCacheTest {
  private static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";
  private static final String NAME_SERVICE_PROPERTY = "nameService.file";

  @Test
  void resolvesAPeersNewAddressAlthoughTheProgramHasResolvedANameBefore(@TempDir Path directory)
      throws IOException, InterruptedException {
    assertNewAddressIsResolved(directory, HOSTS_FILE_PROPERTY);
  }

  @Test
  void resolvesAPeersNewAddressWithANameServiceThatIgnoresCase(@TempDir Path directory)
      throws IOException, InterruptedException {
    Files.writeString(
        Files.createDirectories(directory.resolve("META-INF/services"))
            .resolve(InetAddressResolverProvider.class.getName()),
        NameService.class.getName());

    assertNewAddressIsResolved(directory, NAME_SERVICE_PROPERTY);
  }

  private static void assertNewAddressIsResolved(Path directory, String fileProperty)
      throws IOException, InterruptedException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 peer localhost\n");
    Process program =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-D" + fileProperty + "=" + hostsFile,
                "-cp",
                directory + File.pathSeparator + System.getProperty("java.class.path"),
                EmbeddingProgram.class.getName(),
                hostsFile.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    String address = new String(program.getInputStream().readAllBytes(), UTF_8);
    if (program.waitFor() != 0) {
      throw new IllegalStateException("EmbeddingProgram exited with " + program.exitValue());
    }

    assertThat(address).isEqualTo("127.0.0.2");
  }

  /** Resolves every name to the first address in its file. */
  public static final class NameService extends InetAddressResolverProvider
      implements InetAddressResolver {
    @Override
    public InetAddressResolver get(Configuration configuration) {
      return this;
    }

    @Override
    public String name() {
      return "file";
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) {
      try {
        String line = Files.readString(Path.of(System.getProperty(NAME_SERVICE_PROPERTY)));
        return Stream.of(InetAddress.ofLiteral(line.substring(0, line.indexOf(' '))));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
      throw new UnknownHostException("the name service has no reverse lookup");
    }
  }

  /** Prints the address of a peer after a change. The JVM's cache needs a process of its own. */
  static final class EmbeddingProgram {
    private EmbeddingProgram() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      var _ = InetAddress.getByName("localhost");
      HostNameCache.limitTimeToLive();
      InetSocketAddress peer = InetSocketAddress.createUnresolved("peer", 1);
      var _ = Sockets.resolveAddress(peer);
      Files.writeString(Path.of(arguments[0]), "127.0.0.2 peer\n");
      // The limited time to live is 1 s, and the default 30 s.
      Thread.sleep(Duration.ofMillis(1100));
      System.out.print(Sockets.resolveAddress(peer).getAddress().getHostAddress());
    }
  }
}
