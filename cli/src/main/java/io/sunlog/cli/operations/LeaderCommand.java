package io.sunlog.cli.operations;

import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import java.io.IOException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code sunlog leader}. */
@Command(name = "leader", description = "Move the leader.", synopsisSubcommandLabel = "COMMAND")
public final class LeaderCommand {
  @Command(
      name = "move",
      description = {
        "Hand leadership to a replica, and wait until it leads.",
        "The controller may move it again; 'controller pin --leader' prevents that."
      })
  void moveLeader(
      @Parameters(paramLabel = "ID", description = "The replica id.") String replicaId,
      @Mixin RemoteOptions remote)
      throws IOException, InterruptedException, TimeoutException {
    try (SunlogClient client = remote.connectClient()) {
      var result = client.getAdmin().moveLeader(replicaId).join();
      if (result instanceof Result.Ok<?>) {
        StatusWaiter.waitForStatus(
            client,
            remote.getTimeout(),
            "leader '" + replicaId + "'",
            status -> status.getLeader().equals(replicaId));
      }
      remote.printResult(result, _ -> "The leader is " + replicaId + ".");
    }
  }
}
