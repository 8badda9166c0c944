package io.sunlog.cli;

import io.sunlog.bench.cluster.ClusterFile;
import io.sunlog.bench.cluster.ClusterOptions;
import io.sunlog.bench.cluster.CredentialPaths;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.topology.Topology;
import io.sunlog.cli.deployment.CredentialsDirectory;
import io.sunlog.cli.operations.RestoreOptions;
import io.sunlog.cli.remote.JsonOutput;
import io.sunlog.server.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code sunlog cluster up}. */
@Command(
    name = "up",
    description = "Start the replicas and the delay relay in the background, and wait until ready.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ClusterUpCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private JsonOutput json;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The directory for data, logs and cluster.json. Existing data is reused.")
  private Path directory;

  @Option(
      names = "--topology",
      paramLabel = "F",
      description = "A topology file. Default: the one that D last ran, or else paired.yaml.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the cluster's consecutive ports. Default: a free range.")
  private int basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting for all replicas, such as controller=false. Repeatable.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Also start N gateways in each region. Default: 0.")
  private int gatewayCount;

  @Option(
      names = "--secure",
      description = "Use TLS and tokens, which are written to D/credentials. D then stays secured.")
  private boolean secure;

  @Option(
      names = "--restore",
      paramLabel = "SOURCE",
      description = "Start a new cluster from a file or an archive that 'sunlog backup' wrote.")
  private @Nullable String restoreSource;

  @Mixin private RestoreOptions restore = new RestoreOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    Topology topology = topologyFile == null ? null : Topology.load(topologyFile);
    ClusterOptions options =
        new ClusterOptions(directory, topology, basePort, settings).withGatewayCount(gatewayCount);
    if (secure) {
      options = options.withCredentialIssuer(CredentialsDirectory::issueLocalCredentials);
    }
    ClusterSettings.validateSettings(settings, LocalCluster.selectTopology(options));
    restore.validateOptions(restoreSource);
    if (restoreSource != null) {
      RestoreOptions.PreparedRestore prepared = restore.prepareRestore(restoreSource);
      options =
          options.withDataInitializer(
              file ->
                  prepared.restoreInto(
                      ServerConfiguration.load(file, /* insecure= */ false).node()));
    }
    Map<String, String> lastSettings = LocalCluster.readLastSettings(options);
    try (ShutdownGuard _ = new ShutdownGuard()) {
      LocalCluster.start(options);
    }
    if (lastSettings != null) {
      ClusterSettings.changeSettings(directory, lastSettings, settings);
    }
    ClusterFile cluster = ClusterFile.read(directory);
    json.printResult(spec.commandLine().getOut(), cluster, formatCluster(cluster));
    return 0;
  }

  private String formatCluster(ClusterFile cluster) {
    int idWidth = cluster.replicas().stream().mapToInt(each -> each.id().length()).max().orElse(0);
    StringBuilder text = new StringBuilder();
    for (ClusterFile.Replica replica : cluster.replicas()) {
      text.append(replica.id()).repeat(' ', idWidth - replica.id().length());
      text.append(
          "  %s  grpc %s  pid %d%n".formatted(replica.http(), replica.grpc(), replica.pid()));
    }
    for (ClusterFile.Gateway gateway : cluster.gateways()) {
      text.append(
          "%s  %s  grpc %s  pid %d%n"
              .formatted(gateway.id(), gateway.http(), gateway.grpc(), gateway.pid()));
    }
    CredentialPaths credentials = CredentialPaths.locateInCluster(directory);
    if (credentials.hasCredentials()) {
      text.append(
          "For the dashboard, let the browser trust %s, and paste the token in %s%n"
              .formatted(credentials.getBrowserCaFile(), credentials.getTokenFile("read")));
    }
    return text + "The cluster is ready. Stop it with: sunlog cluster down --dir " + directory;
  }
}
