package io.sunlog.cli.deployment;

import io.sunlog.bench.cluster.CredentialPaths;
import io.sunlog.bench.topology.Topology;
import io.sunlog.cli.remote.JsonOutput;
import io.sunlog.core.model.log.LogId;
import io.sunlog.server.DeliveredPermit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code sunlog init}. */
@Command(
    name = "init",
    sortOptions = false,
    description = {
      "Write a deployment's configuration, certificates and tokens.",
      "A later run keeps the authority and the tokens, and renews the certificates."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class InitCommand implements Callable<Integer> {
  private static final String HOSTS_FILE = "hosts";
  private static final String LOG_ID_FILE = "log-id";

  private record Summary(
      String clusterId,
      String directory,
      List<String> endpoints,
      List<String> tokenFiles,
      String certificateExpiry) {}

  @Spec private CommandSpec spec;

  @Option(
      names = "--deployment",
      required = true,
      paramLabel = "F",
      description = "A YAML file with cluster_id and, under addresses, each replica's HOST:PORT.")
  private Path deploymentFile;

  @Option(
      names = "--topology",
      paramLabel = "F",
      description = "A topology file, which names the replicas. Default: the bundled paired.yaml.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "D",
      description = "A new or empty directory, or the one of an earlier run.")
  private Path outputDirectory;

  @Option(
      names = "--rotate-ca",
      paramLabel = "STEP",
      description = "Replace the certificate authority, in three runs: trust, switch, finish.")
  private AuthorityStore.@Nullable RotationStep rotationStep;

  @Mixin private JsonOutput json;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Deployment deployment =
        Deployment.readFile(
            deploymentFile,
            topologyFile == null ? Topology.loadDefault() : Topology.load(topologyFile));
    CredentialPaths paths = new CredentialPaths(outputDirectory);
    CredentialsDirectory credentials = new CredentialsDirectory(paths);
    if (!credentials.getAuthorities().hasAuthority()) {
      requireFirstRun();
    }
    requireUnchangedReplicaSet(deployment);
    if (rotationStep != null) {
      credentials.getAuthorities().rotateAuthority(rotationStep, deployment.clusterId());
    }
    Instant expiry =
        credentials.issueCredentials(
            deployment.clusterId(),
            collectHosts(deployment, deployment.replicas()),
            collectHosts(deployment, deployment.gateways()),
            deployment.tokens(),
            deployment.certificateLifetime());
    for (Deployment.Replica gateway : deployment.gateways()) {
      GatewayFile.writeFiles(paths, deployment, gateway);
    }
    LogId logId = loadLogId();
    for (Deployment.Replica replica : deployment.replicas()) {
      Path directory = paths.getReplicaDirectory(replica.id());
      PrivateFiles.writeFile(
          directory.resolve(ReplicaFile.NAME),
          ReplicaFile.formatConfiguration(deployment, replica, logId));
      if (logId != null) {
        PrivateFiles.writeFile(directory.resolve(DeliveredPermit.RELATIVE_PATH), "");
      }
    }
    PrivateFiles.writeFile(
        outputDirectory.resolve(HOSTS_FILE),
        deployment.replicas().stream()
            .map(replica -> replica.id() + " " + replica.host() + "\n")
            .collect(Collectors.joining()));
    Summary summary =
        new Summary(
            deployment.clusterId(),
            outputDirectory.toString(),
            deployment.replicas().stream()
                .map(replica -> replica.formatAddress(replica.host(), Deployment.GRPC_PORT_OFFSET))
                .toList(),
            deployment.tokens().stream()
                .map(grant -> paths.getTokenFile(grant.name()).toString())
                .toList(),
            expiry.toString());
    PrivateFiles.writeFile(
        paths.getClientDirectory().resolve("endpoints"),
        String.join(",", summary.endpoints()) + "\n");
    credentials.getAuthorities().completeStep();
    json.printResult(spec.commandLine().getOut(), summary, formatSummary(summary));
    return 0;
  }

  private static Map<String, List<String>> collectHosts(
      Deployment deployment, List<Deployment.Replica> servers) {
    Map<String, List<String>> hostsById = new LinkedHashMap<>();
    for (Deployment.Replica server : servers) {
      hostsById.put(
          server.id(),
          Stream.concat(Stream.of(server.host()), deployment.clientNames().stream()).toList());
    }
    return hostsById;
  }

  /** Creates the id in the first run. Returns null for a cluster from a release without log ids. */
  private @Nullable LogId loadLogId() throws IOException {
    Path file = outputDirectory.resolve(LOG_ID_FILE);
    if (!Files.exists(file)) {
      if (Files.exists(outputDirectory.resolve(HOSTS_FILE))) {
        return null;
      }
      PrivateFiles.writeFile(file, UUID.randomUUID() + "\n");
    }
    try {
      return LogId.parseId(Files.readString(file).strip());
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Replicas refuse a peer whose list of replicas differs from theirs, also in its order. */
  private void requireUnchangedReplicaSet(Deployment deployment) throws IOException {
    Path hostsFile = outputDirectory.resolve(HOSTS_FILE);
    if (!Files.exists(hostsFile)) {
      return;
    }
    // An id names its region, so equal ids imply equal regions.
    List<String> formerIds =
        Files.readAllLines(hostsFile).stream()
            .filter(line -> !line.isBlank())
            .map(line -> line.split(" ", 2)[0])
            .toList();
    List<String> ids = deployment.replicas().stream().map(Deployment.Replica::id).toList();
    if (!ids.equals(formerIds)) {
      throw new IOException(
          ("the topology has the replicas %s, but %s was written for %s; a cluster's replicas and"
                  + " their order cannot change, so pass the former --topology, or restore a backup"
                  + " into a new cluster in another directory")
              .formatted(ids, outputDirectory, formerIds));
    }
  }

  private void requireFirstRun() throws IOException {
    if (rotationStep != null) {
      throw new IOException(outputDirectory + " holds no certificate authority to rotate");
    }
    if (Files.isDirectory(outputDirectory)) {
      try (Stream<Path> entries = Files.list(outputDirectory)) {
        if (entries.findAny().isPresent()) {
          throw new IOException(
              outputDirectory
                  + " is not empty, and has no authority/current.pem from an earlier run");
        }
      }
    }
  }

  private static String formatSummary(Summary summary) {
    return """
    Wrote %1$s for the cluster %2$s. Its certificates expire at %3$s.
      replicas/ID/  copy to that replica's machine, and run: sunlog serve --config sunlog.yaml
      gateways/ID/  if any: likewise, with: sunlog gateway --config sunlog.yaml
      hosts         each replica's id and host, one to a line
      client/       ca.crt, endpoints and one file for each token; give a client only its own token
      authority/    signs the certificates; keep it off the replicas, and back it up\
    """
        .formatted(summary.directory(), summary.clusterId(), summary.certificateExpiry());
  }
}
