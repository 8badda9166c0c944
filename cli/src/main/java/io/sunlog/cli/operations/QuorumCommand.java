package io.sunlog.cli.operations;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import java.io.IOException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code sunlog quorum}. */
@Command(
    name = "quorum",
    description = "Set the replication quorum.",
    synopsisSubcommandLabel = "COMMAND")
public final class QuorumCommand {
  @Command(name = "set", description = "Pin the replication quorum, and wait until it is in force.")
  void setQuorum(
      @Parameters(paramLabel = "W|auto", description = "A size, or auto to unpin it.") String size,
      @Mixin RemoteOptions remote)
      throws IOException, InterruptedException, TimeoutException {
    if (!size.matches("auto|[1-9][0-9]{0,8}")) {
      throw remote.createUsageError("W '" + size + "' must be a positive integer or auto");
    }
    int quorum = size.equals("auto") ? 0 : Integer.parseInt(size);
    try (SunlogClient client = remote.connectClient()) {
      var request = SetPolicyRequest.newBuilder().setReplicationQuorum(quorum).build();
      var result = client.getAdmin().setPolicy(request).join();
      if (quorum == 0 || !(result instanceof Result.Ok<?>)) {
        remote.printResult(result, _ -> "The replication quorum is unpinned.");
        return;
      }
      // A replica reports its newest configuration, committed or not, and a change takes two.
      ReplicaStatus appended =
          StatusWaiter.waitForStatus(
              client,
              remote.getTimeout(),
              "replication quorum " + quorum,
              status -> hasFinalConfiguration(status, quorum));
      StatusWaiter.waitForStatus(
          client,
          remote.getTimeout(),
          "a commit index of " + appended.getLastIndex(),
          status ->
              hasFinalConfiguration(status, quorum)
                  && status.getCommitIndex() >= appended.getLastIndex());
      remote.printResult(
          result,
          _ ->
              "The replication quorum is pinned to %d; the read quorum is %d."
                  .formatted(quorum, appended.getReadQuorum()));
    }
  }

  private static boolean hasFinalConfiguration(ReplicaStatus status, int quorum) {
    long replicaCount =
        status.getPeersList().stream().filter(peer -> !peer.getId().equals(status.getId())).count()
            + 1;
    return status.getReplicationQuorum() == quorum
        && status.getReadQuorum() == replicaCount - quorum + 1;
  }
}
