package io.sunlog.cli.operations;

import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.core.tuning.Controller;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog controller}. */
@Command(
    name = "controller",
    description = "Inspect and constrain the controller.",
    subcommands = ScoreCommand.class,
    synopsisSubcommandLabel = "COMMAND")
public final class ControllerCommand {
  @Command(name = "explain", description = "Show the controller's measurements and reasons.")
  void explainController(@Mixin RemoteOptions remote) throws IOException {
    try (SunlogClient client = remote.connectClient()) {
      var result = client.getAdmin().explainController().join();
      if (remote.isJson() && result instanceof Result.Ok<?>) {
        remote.printLine(result.getValueOrThrow().getJson().strip());
      } else {
        remote.printResult(result, explanation -> explanation.getText().stripTrailing());
      }
    }
  }

  @Command(name = "pause", description = "Stop the controller's own changes.")
  void pauseController(@Mixin RemoteOptions remote) throws IOException {
    setPolicy(remote, SetPolicyRequest.newBuilder().setPaused(true), "The controller is paused.");
  }

  @Command(name = "resume", description = "Let the controller make changes again.")
  void resumeController(@Mixin RemoteOptions remote) throws IOException {
    setPolicy(remote, SetPolicyRequest.newBuilder().setPaused(false), "The controller is running.");
  }

  @Command(name = "set", description = "Change cluster-wide settings, all or none.")
  void changeSettings(
      @Parameters(
              paramLabel = "KEY=VALUE",
              arity = "1..*",
              description = "As in a configuration file, such as min_replication_quorum=4.")
          Map<String, String> settings,
      @Mixin RemoteOptions remote)
      throws IOException, InterruptedException, TimeoutException {
    PolicyChange change;
    try {
      change = PolicyChange.parseSettings(settings);
    } catch (IllegalArgumentException invalid) {
      throw remote.createUsageError(String.valueOf(invalid.getMessage()));
    }
    try (SunlogClient client = remote.connectClient()) {
      remote.printResult(change.executeChange(client, remote.getTimeout()), _ -> "Changed.");
    }
  }

  @Command(name = "pin", description = "Fix one or more of the controller's choices.")
  void pinChoices(
      @Option(
              names = "--leader",
              paramLabel = "ID|REGION",
              description = "Never blocks a failover.")
          Optional<String> leader,
      @Option(names = "--replication-quorum", paramLabel = "W", description = "The quorum size.")
          Optional<Integer> replicationQuorum,
      @Option(
              names = "--read-strategy",
              paramLabel = "NAME",
              description = "leader, lease or quorum.")
          Optional<String> readStrategy,
      @Mixin RemoteOptions remote)
      throws IOException {
    if (leader.isEmpty() && replicationQuorum.isEmpty() && readStrategy.isEmpty()) {
      throw remote.createUsageError("give --leader, --replication-quorum or --read-strategy");
    }
    if (leader.filter(ControllerCommand::isAutomatic).isPresent()
        || replicationQuorum.equals(Optional.of(0))
        || readStrategy.filter(ControllerCommand::isAutomatic).isPresent()) {
      throw remote.createUsageError("a pin must not be empty, 0 or auto; use 'controller unpin'");
    }
    var request = SetPolicyRequest.newBuilder();
    leader.ifPresent(request::setLeader);
    replicationQuorum.ifPresent(request::setReplicationQuorum);
    readStrategy.ifPresent(request::setReadStrategy);
    setPolicy(remote, request, "Pinned.");
  }

  @Command(name = "unpin", description = "Remove the named pins, or all if none is named.")
  void unpinChoices(
      @Option(names = "--leader", description = "Unpin the leader.") boolean leader,
      @Option(names = "--replication-quorum", description = "Unpin the replication quorum.")
          boolean replicationQuorum,
      @Option(names = "--read-strategy", description = "Unpin the read strategy.")
          boolean readStrategy,
      @Mixin RemoteOptions remote)
      throws IOException {
    boolean all = !leader && !replicationQuorum && !readStrategy;
    var request = SetPolicyRequest.newBuilder();
    if (all || leader) {
      request.setLeader("");
    }
    if (all || replicationQuorum) {
      request.setReplicationQuorum(0);
    }
    if (all || readStrategy) {
      request.setReadStrategy("");
    }
    setPolicy(remote, request, "Unpinned.");
  }

  @Command(name = "exclude", description = "Set the replicas and regions that should not lead.")
  void excludeLeaders(
      @Parameters(
              paramLabel = "ID|REGION",
              arity = "0..*",
              description = "They replace the excluded ones. Never blocks a failover.")
          @Nullable List<String> names,
      @Option(names = "--none", description = "Let every replica lead.") boolean none,
      @Mixin RemoteOptions remote)
      throws IOException {
    if (none == (names != null)) {
      throw remote.createUsageError("give either replica ids and regions, or --none");
    }
    String excluded = names == null ? "" : String.join(",", names);
    if (!none && Stream.of(excluded.split(",", -1)).allMatch(ControllerCommand::isAutomatic)) {
      throw remote.createUsageError("a name must not be empty or auto; use --none");
    }
    setPolicy(
        remote,
        SetPolicyRequest.newBuilder().setExcludedLeaders(excluded),
        none ? "Every replica may lead." : "Excluded from leading: " + excluded + ".");
  }

  @Command(name = "announce", description = "Have the leader in a region when a sale opens there.")
  void announceSale(
      @Parameters(paramLabel = "REGION", description = "The sale's region.") String region,
      @Option(
              names = "--at",
              paramLabel = "TIME",
              description = "The opening: 2030-05-01T10:00+09:00, or +90s, +15m or +2h from now.")
          Optional<String> time,
      @Option(names = "--cancel", description = "Drop the region's announcements.") boolean cancel,
      @Mixin RemoteOptions remote)
      throws IOException {
    if (cancel == time.isPresent()) {
      throw remote.createUsageError("give exactly one of --at and --cancel");
    }
    if (cancel) {
      remote.runOperation(
          client -> client.getAdmin().cancelAnnouncements(region).join(), _ -> "Cancelled.");
      return;
    }
    Instant opening = parseOpening(time.orElseThrow(), remote);
    remote.runOperation(
        client -> {
          var result = client.getAdmin().announceSale(region, opening).join();
          if (result instanceof Result.Ok<?> && !result.response().getMessage().isEmpty()) {
            remote.printWarning(TextTable.escapeText(result.response().getMessage()));
          }
          return result;
        },
        _ -> "Announced for " + opening.truncatedTo(ChronoUnit.SECONDS) + ".");
  }

  /** Returns whether {@code name} would clear a setting. */
  private static boolean isAutomatic(String name) {
    return name.isBlank() || name.strip().equals("auto");
  }

  private static Instant parseOpening(String text, RemoteOptions remote) {
    Instant now = Instant.now();
    Instant opening;
    try {
      opening =
          text.startsWith("+")
              ? now.plus(Duration.parse("PT" + text.substring(1)))
              : OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeException | ArithmeticException malformed) {
      throw remote.createUsageError(
          "--at must be a time with an offset, such as 2030-05-01T10:00+09:00, or a delay such as"
              + " +90s, but is '"
              + text
              + "'");
    }
    if (opening.isBefore(now)
        || opening.isAfter(now.plusMillis(Controller.MAX_SALE_DELAY_MILLIS))) {
      throw remote.createUsageError("--at must be within the next 30 days, but is '" + text + "'");
    }
    return opening;
  }

  private static void setPolicy(RemoteOptions remote, SetPolicyRequest.Builder request, String text)
      throws IOException {
    remote.runOperation(client -> client.getAdmin().setPolicy(request.build()).join(), _ -> text);
  }
}
