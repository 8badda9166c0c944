package io.sunlog.server.monitoring;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.Observation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The disks that delay the leader's commits, by comparison with the median disk.
 *
 * @param commitMicros the time in which a replication quorum acknowledges an entry
 * @param normalCommitMicros that time if no disk were slower than {@code medianWriteMicros}
 */
record SlowDisks(
    List<Voter> voters, long medianWriteMicros, long commitMicros, long normalCommitMicros) {
  /** A shorter delay, or one of less than a quarter, needs no operator. */
  private static final long MIN_DELAY_MICROS = 10_000;

  /** {@code roundTripMicros} is from the leader. */
  record Voter(int replica, long roundTripMicros, long writeMicros) {
    long computeAcknowledgementMicros(long maxWriteMicros) {
      return roundTripMicros + Math.min(writeMicros, maxWriteMicros);
    }
  }

  /** Returns null if no disk delays commits. The leader's heartbeat must be recent. */
  static @Nullable SlowDisks findSlowDisks(ReplicaStatus status) {
    List<Voter> voters = listVoters(status);
    int quorum = status.quorums().replicationQuorum();
    if (voters.size() < quorum) {
      return null;
    }
    long medianMicros =
        voters.stream().mapToLong(Voter::writeMicros).sorted().toArray()[(voters.size() - 1) / 2];
    long commitMicros = computeCommitMicros(voters, quorum, Long.MAX_VALUE);
    long normalMicros = computeCommitMicros(voters, quorum, medianMicros);
    long limitMicros = normalMicros + Math.max(MIN_DELAY_MICROS, normalMicros / 4);
    if (commitMicros <= limitMicros) {
      return null;
    }
    List<Voter> slowVoters =
        voters.stream()
            .filter(voter -> voter.computeAcknowledgementMicros(medianMicros) <= limitMicros)
            .filter(voter -> voter.computeAcknowledgementMicros(Long.MAX_VALUE) > limitMicros)
            .toList();
    return new SlowDisks(slowVoters, medianMicros, commitMicros, normalMicros);
  }

  private static List<Voter> listVoters(ReplicaStatus status) {
    int[] roundTripMicros =
        Objects.requireNonNull(status.peers().get(status.leader()).getRecentHeartbeat())
            .roundTripMicros();
    List<Voter> voters = new ArrayList<>();
    for (int replica = 0; replica < roundTripMicros.length; replica++) {
      Message.Heartbeat heartbeat = status.peers().get(replica).getRecentHeartbeat();
      if (heartbeat != null
          && heartbeat.voterState() == VoterState.VOTER
          && !heartbeat.diskStalled()
          && roundTripMicros[replica] != Observation.UNREACHABLE) {
        voters.add(
            new Voter(replica, roundTripMicros[replica], heartbeat.telemetry().minWriteMicros()));
      }
    }
    return voters;
  }

  private static long computeCommitMicros(List<Voter> voters, int quorum, long maxWriteMicros) {
    return voters.stream()
        .mapToLong(voter -> voter.computeAcknowledgementMicros(maxWriteMicros))
        .sorted()
        .toArray()[quorum - 1];
  }
}
