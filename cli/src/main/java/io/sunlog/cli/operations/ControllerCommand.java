package io.sunlog.cli.operations;

import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sunlog controller}. */
@Command(
    name = "controller",
    description = "Inspect and constrain the controller.",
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

  @Command(name = "pin", description = "Fix one or more of the controller's choices.")
  void pinChoices(
      @Option(
              names = "--leader",
              paramLabel = "ID|REGION",
              description = "Never blocks a failover.")
          Optional<String> leader,
      @Option(names = "--replication-quorum", paramLabel = "W", description = "The quorum size.")
          Optional<Integer> replicationQuorum,
      @Option(names = "--read-strategy", paramLabel = "NAME", description = "leader or quorum.")
          Optional<String> readStrategy,
      @Mixin RemoteOptions remote)
      throws IOException {
    if (leader.isEmpty() && replicationQuorum.isEmpty() && readStrategy.isEmpty()) {
      throw remote.createUsageError("give --leader, --replication-quorum or --read-strategy");
    }
    if (leader.equals(Optional.of(""))
        || replicationQuorum.equals(Optional.of(0))
        || readStrategy.filter(name -> name.isEmpty() || name.equals("auto")).isPresent()) {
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

  private static void setPolicy(RemoteOptions remote, SetPolicyRequest.Builder request, String text)
      throws IOException {
    remote.runOperation(client -> client.getAdmin().setPolicy(request.build()).join(), _ -> text);
  }
}
