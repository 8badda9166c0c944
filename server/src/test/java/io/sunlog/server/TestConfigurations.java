package io.sunlog.server;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.tls.CertificateIdentity;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.node.tls.TlsFiles;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.security.CorsOrigins;
import io.sunlog.server.security.Role;
import io.sunlog.server.security.TokenFile;
import io.sunlog.server.security.TokenGrant;
import io.sunlog.server.security.TokenStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Creates configurations of clusters on free loopback ports. */
final class TestConfigurations {
  private TestConfigurations() {}

  static List<ServerConfiguration> createCluster(Path directory, int replicaCount)
      throws IOException {
    return createCluster(
        directory, IntStream.range(0, replicaCount).mapToObj(i -> "region-" + i).toList());
  }

  /** Creates one replica in each of {@code regions}. */
  static List<ServerConfiguration> createCluster(Path directory, List<String> regions)
      throws IOException {
    int replicaCount = regions.size();
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(3 * replicaCount);
    Membership membership =
        new Membership(
            IntStream.range(0, replicaCount)
                .mapToObj(i -> new Membership.Member("replica-" + i, regions.get(i)))
                .toList());
    return IntStream.range(0, replicaCount)
        .mapToObj(
            i ->
                new ServerConfiguration(
                    new NodeConfiguration(
                        "test",
                        membership,
                        i,
                        directory.resolve("replica-" + i),
                        addresses.get(i),
                        addresses.subList(0, replicaCount),
                        TuningPolicy.AUTOMATIC_WITH_LEASES,
                        new FeedRetention(1L << 30, 1, Duration.ofDays(1)),
                        io.sunlog.core.model.support.Limits.DEFAULT.withHeapBytes(1L << 30),
                        false,
                        null,
                        LogId.deriveFrom("test")),
                    addresses.get(replicaCount + i),
                    addresses.get(2 * replicaCount + i)))
        .toList();
  }

  static ServerConfiguration allowOrigin(ServerConfiguration base, String origin) {
    return new ServerConfiguration(
        base.node(),
        base.grpcAddress(),
        base.httpAddress(),
        base.tokens(),
        base.file(),
        CorsOrigins.parseOrigins(origin));
  }

  /** Adds a certificate that is valid until {@code expiry}, and one token with the read role. */
  static ServerConfiguration addSecurity(
      ServerConfiguration plain, Path directory, Instant expiry, String token) throws Exception {
    var grant = new TokenGrant("viewer", Role.READ, TokenGrant.UNLIMITED_RATE);
    return addSecurity(plain, directory, expiry, Map.of(TokenFile.computeDigest(token), grant));
  }

  static ServerConfiguration addSecurity(
      ServerConfiguration plain,
      Path directory,
      Instant expiry,
      Map<String, TokenGrant> grantsByDigest)
      throws Exception {
    NodeConfiguration node = plain.node();
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=test")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle leaf =
        new CertificateBuilder()
            .subject("CN=replica")
            .notAfter(expiry)
            .addSanUriName(CertificateIdentity.formatUri(node.clusterId(), node.getReplicaId()))
            .buildIssuedBy(authority);
    TlsFiles files =
        new TlsFiles(
            writeSecret(directory, authority.getCertificatePEM()),
            writeSecret(directory, leaf.getCertificatePEM()),
            writeSecret(directory, leaf.getPrivateKeyPEM()));
    String grants = TokenFile.formatGrants(grantsByDigest);
    return new ServerConfiguration(
        new NodeConfiguration(
            node.clusterId(),
            node.membership(),
            node.self(),
            node.dataDirectory(),
            node.listenAddress(),
            node.peerAddresses(),
            node.policy(),
            node.feedRetention(),
            node.limits(),
            node.strictRestart(),
            new ReplicaTls(files, node.clusterId(), node.getReplicaId()),
            node.logId()),
        plain.grpcAddress(),
        plain.httpAddress(),
        new TokenStore(writeSecret(directory, grants)),
        null,
        plain.corsOrigins());
  }

  private static Path writeSecret(Path directory, String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, null, null), content);
  }
}
