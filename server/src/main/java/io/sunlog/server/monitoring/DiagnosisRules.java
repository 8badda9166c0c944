package io.sunlog.server.monitoring;

import static io.sunlog.server.monitoring.ReplicaState.DISK_FLAGGED;
import static io.sunlog.server.monitoring.ReplicaState.DISK_STALLED;
import static io.sunlog.server.monitoring.ReplicaState.LEARNER;
import static io.sunlog.server.monitoring.ReplicaState.NO_LEADER;
import static io.sunlog.server.monitoring.ReplicaState.NO_LINK;
import static io.sunlog.server.monitoring.ReplicaState.UNREACHABLE;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.Observation;
import io.sunlog.server.monitoring.Diagnosis.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a {@link Diagnosis} from one status. */
final class DiagnosisRules {
  private final Membership membership;
  private final ReplicaStatus status;
  private final int replicaCount;
  private final List<ReplicaState> states = new ArrayList<>();
  private final List<Integer> disconnected;

  DiagnosisRules(Membership membership, ReplicaStatus status) {
    this.membership = membership;
    this.status = status;
    replicaCount = membership.getReplicaCount();
    for (int replica = 0; replica < replicaCount; replica++) {
      states.add(ReplicaState.classifyReplica(status, replica));
    }
    disconnected = findReplicas(replica -> !status.peers().get(replica).connected());
  }

  Diagnosis diagnoseCluster(long nowNanos) {
    if (HealthChecks.isStalled(status, nowNanos)) {
      List<Integer> others = findReplicas(replica -> replica != status.self());
      return createLeaderless(
          State.STALLED,
          "The protocol thread of " + getSelfId() + " has stalled, so its figures are old.",
          "Ask another replica for the cluster's state.",
          others);
    }
    if (hasWriteQuorum(status.leader())) {
      if (status.stateUnconfirmed()) {
        return diagnoseUnconfirmedState();
      }
      return status.leaderLinkLossy() ? diagnoseLossyLink() : diagnoseWithLeader();
    }
    int proxiedLeader = findProxiedLeader();
    if (proxiedLeader != Membership.NO_REPLICA) {
      return diagnoseLeaderLink(proxiedLeader);
    } else if (isAwaitingRejoins()) {
      return createLeaderless(
          State.STARTING,
          joinSentences(
              membership.getId(status.leader()) + " has been elected by all replicas.",
              formatSentence("Still fetching its state: %s.", findReplicas(DISK_FLAGGED))),
          "Wait, and do not restart them.",
          findReplicas(DISK_FLAGGED));
    } else if (isForming()) {
      return createLeaderless(
          State.STARTING,
          getSelfId() + " waits for a first leader. A new cluster forms once all its replicas run.",
          formatSentence("Start or reconnect %s.", disconnected),
          disconnected);
    } else if (disconnected.isEmpty() && findReplicas(this::hasNoEpoch).size() == replicaCount) {
      List<Integer> unpermitted =
          findReplicas(replica -> !hasHeartbeat(replica, Message.Heartbeat::bootstrapPermitted));
      return createLeaderless(
          State.NEEDS_RECOVERY,
          formatSentence(
              "No data directory has belonged to a cluster, and these may not form one: %s.",
              unpermitted),
          "Mount the data volumes, or restore a backup. To form a new cluster, create the file"
              + " 'bootstrap' in their data directories, and restart them.",
          unpermitted);
    } else if (2 * disconnected.size() >= replicaCount) {
      return diagnoseCutOff();
    } else if (findReplicas(DISK_FLAGGED).size() > membership.getToleratedFailures()) {
      return diagnoseLostDisks();
    } else if (disconnected.isEmpty() && isCommitLost()) {
      return createLeaderless(
          State.NEEDS_RECOVERY,
          "No election is possible, because no replica has an entry that was reported as"
              + " committed.",
          "If a data directory with that entry still exists, start its replica on it. Otherwise run"
              + " `sunlog recover`, which changes nothing without `--confirm`.",
          findReplicas(DISK_FLAGGED));
    } else if (status.toleratedFailures() < 0) {
      return mayHaveUnseenLeader() ? diagnoseCutOff() : diagnoseLostQuorum();
    }
    return createLeaderless(
        State.ELECTING, "The replicas are electing a leader. " + describeVoters(), "", List.of());
  }

  private boolean isCommitLost() {
    Message.Heartbeat own = getHeartbeat(status.self());
    return own != null
        && findReplicas(
                replica ->
                    !hasHeartbeat(
                        replica, peer -> own.commitPosition().isAfter(peer.lastPosition())))
            .isEmpty();
  }

  private boolean hasNoEpoch(int replica) {
    return hasHeartbeat(replica, heartbeat -> heartbeat.epoch().isNone());
  }

  private boolean hasHeartbeat(int replica, Predicate<Message.Heartbeat> condition) {
    Message.Heartbeat heartbeat = getHeartbeat(replica);
    return heartbeat != null && condition.test(heartbeat);
  }

  private boolean hasWriteQuorum(int leader) {
    return getHeartbeat(leader) != null
        && findReplicas(
                    replica ->
                        hasLink(leader, replica)
                            && !List.of(LEARNER, DISK_FLAGGED).contains(states.get(replica)))
                .size()
            >= status.quorums().replicationQuorum();
  }

  private int findProxiedLeader() {
    Message.Heartbeat proxy = getHeartbeat(status.proxy());
    int leader = proxy != null && proxy.serving() ? proxy.leader() : Membership.NO_REPLICA;
    return disconnected.contains(leader) ? leader : Membership.NO_REPLICA;
  }

  /** The first leader after a recovery or a restore has the term that names the epoch. */
  private boolean isAwaitingRejoins() {
    Message.Heartbeat leader = getHeartbeat(status.leader());
    return leader != null
        && leader.leader() == status.leader()
        && leader.term() == leader.epoch().term()
        && findReplicas(DISK_FLAGGED).size() > membership.getToleratedFailures();
  }

  /** A restored snapshot counts as no client entry, so a restored cluster forms too. */
  private boolean isForming() {
    return (status.peers().stream().noneMatch(peer -> peer.connected() && peer.voter())
            || findReplicas(DISK_FLAGGED).size() > membership.getToleratedFailures())
        && status.peers().stream()
            .map(ReplicaStatus.PeerStatus::heartbeat)
            .filter(Objects::nonNull)
            .allMatch(Message.Heartbeat::bootstrapPermitted);
  }

  private Diagnosis diagnoseUnconfirmedState() {
    return new Diagnosis(
        State.STARTING,
        "No write is served until enough replicas have confirmed the state from before the"
            + " upgrade.",
        joinSentences(
            formatSentence("Start or reconnect %s, with the data intact.", disconnected),
            "If the wait continues with all replicas running, search their logs for"
                + " UNRELATED_EPOCH_DETECTED, and see docs/operations/upgrades.md."),
        disconnected,
        status.leader());
  }

  private Diagnosis diagnoseWithLeader() {
    int leader = status.leader();
    List<Integer> cutFromLeader =
        findReplicas(replica -> states.get(replica) == NO_LEADER && !hasLink(leader, replica));
    SlowDisks slowDisks = SlowDisks.findSlowDisks(status);
    List<Integer> withSlowDisk =
        slowDisks == null
            ? List.of()
            : slowDisks.voters().stream().map(SlowDisks.Voter::replica).toList();
    List<Integer> faulty =
        findReplicas(
            replica ->
                withSlowDisk.contains(replica)
                    || switch (states.get(replica)) {
                      case LEADER, FOLLOWER, NOT_READY -> false;
                      case NO_LEADER -> cutFromLeader.contains(replica);
                      case DISK_STALLED, LEARNER, DISK_FLAGGED, NO_LINK, UNREACHABLE -> true;
                    });
    if (faulty.isEmpty()) {
      return new Diagnosis(State.HEALTHY, "", "", faulty, leader);
    }
    String summary =
        joinSentences(
            membership.getId(leader) + " leads, and has a write quorum.",
            formatSentence("Unreachable: %s.", findReplicas(UNREACHABLE)),
            formatSentence(
                "Reachable only from other replicas, and omitted from these figures: %s.",
                findReplicas(NO_LINK)),
            formatSentence("Cut from the leader: %s.", cutFromLeader),
            describeNonVoters(),
            slowDisks == null ? "" : describeSlowDisks(slowDisks),
            describeTolerance());
    String advice =
        joinSentences(
            formatSentence("Bring back %s.", findReplicas(UNREACHABLE)),
            formatSentence(
                "Check the network links of %s.",
                findReplicas(
                    replica ->
                        status.peers().get(replica).linkFailed()
                            && (states.get(replica) == NO_LINK
                                || cutFromLeader.contains(replica)))),
            formatSentence(
                "Check the disk of %s.",
                findReplicas(
                    replica ->
                        states.get(replica) == DISK_STALLED || withSlowDisk.contains(replica))));
    return new Diagnosis(State.DEGRADED, summary, advice, faulty, leader);
  }

  private String describeSlowDisks(SlowDisks disks) {
    String writeTimes =
        disks.voters().stream()
            .map(
                voter ->
                    "%s takes %s ms"
                        .formatted(membership.getId(voter.replica()), voter.writeMicros() / 1000))
            .collect(Collectors.joining(", "));
    return "Slow disk: %s for an fsync, and the median replica %s ms, so a commit takes %s ms instead of %s."
        .formatted(
            writeTimes,
            Math.ceilDiv(disks.medianWriteMicros(), 1000),
            disks.commitMicros() / 1000,
            disks.normalCommitMicros() / 1000);
  }

  private Diagnosis diagnoseLeaderLink(int leader) {
    String leaderId = membership.getId(leader);
    return new Diagnosis(
        State.NO_LEADER_LINK,
        "%s has no link to the leader, %s. It sends its requests through %s, and its log falls behind. Its figures omit %s."
            .formatted(getSelfId(), leaderId, membership.getId(status.proxy()), leaderId),
        "Check the network between %s and %s.".formatted(getSelfId(), leaderId),
        List.of(leader),
        leader);
  }

  private Diagnosis diagnoseLossyLink() {
    String leaderId = membership.getId(status.leader());
    return new Diagnosis(
        State.NO_LEADER_LINK,
        joinSentences(
            "Writes from %s have not reached the leader, %s, although heartbeats do."
                .formatted(getSelfId(), leaderId),
            describeProxy()),
        "Check the network from %s to %s for the loss of large packets."
            .formatted(getSelfId(), leaderId),
        List.of(status.leader()),
        status.leader());
  }

  private String describeProxy() {
    return status.proxy() == Membership.NO_REPLICA
        ? ""
        : "It sends its requests through " + membership.getId(status.proxy()) + ".";
  }

  /** A replica cannot distinguish its own isolation from the failure of those peers. */
  private Diagnosis diagnoseCutOff() {
    return createLeaderless(
        State.CUT_OFF,
        joinSentences(
            "%s is cut off from %s of the %s replicas, and cannot tell whether they have a leader."
                .formatted(getSelfId(), disconnected.size(), replicaCount),
            status.proxy() == Membership.NO_REPLICA
                ? "Writes through it have stopped, and so have all writes if those replicas are"
                    + " down."
                : describeProxy()),
        "Ask one of those replicas for the cluster's state, and check the network. If none answers,"
            + " bring them back: an election needs "
            + status.electionQuorum()
            + " voters.",
        disconnected);
  }

  private Diagnosis diagnoseLostDisks() {
    return createLeaderless(
        State.NEEDS_RECOVERY,
        joinSentences(
            "No election is possible, because more disks are lost than the %s that the cluster tolerates."
                .formatted(membership.getToleratedFailures()),
            describeNonVoters(),
            describeUnseenLeader()),
        joinSentences(
            "If an intact data directory still exists, start its replica on it. Otherwise",
            formatSentence("start %s, and then", disconnected),
            "run `sunlog recover`, which names the writes that may be lost and changes nothing"
                + " without `--confirm`."),
        findReplicas(
            replica -> states.get(replica) == DISK_FLAGGED || disconnected.contains(replica)));
  }

  private Diagnosis diagnoseLostQuorum() {
    List<Integer> repairable =
        findReplicas(
            replica -> states.get(replica) == DISK_STALLED || disconnected.contains(replica));
    // A learner becomes a voter by itself, unless it needs the replies of more peers.
    int missingCount = Math.max(1, -status.toleratedFailures() - findReplicas(LEARNER).size());
    String quantity = missingCount < repairable.size() ? "at least " + missingCount + " of " : "";
    return createLeaderless(
        State.NO_QUORUM,
        joinSentences(
            "Writes have stopped.", describeVoters(), describeNonVoters(), describeUnseenLeader()),
        joinSentences(
            formatSentence(
                (states.contains(DISK_STALLED) ? "Repair " : "Bring back ")
                    + quantity
                    + "%s, with the data intact.",
                repairable),
            formatSentence("Check the disk of %s.", findReplicas(DISK_STALLED)),
            repairable.isEmpty()
                ? ""
                : "If the disks are lost, start on empty directories and run `sunlog recover`."),
        repairable);
  }

  private String describeVoters() {
    return "%s of %s replicas can vote, and an election needs %s."
        .formatted(
            status.toleratedFailures() + status.electionQuorum(),
            replicaCount,
            status.electionQuorum());
  }

  private String describeNonVoters() {
    return joinSentences(
        formatSentence("Stalled disk: %s.", findReplicas(DISK_STALLED)),
        formatSentence("Empty, damaged or old disk: %s.", findReplicas(DISK_FLAGGED)),
        formatSentence("Starting: %s.", findReplicas(LEARNER)));
  }

  /** A replica with a failed link counts fewer voters than a candidate elsewhere would. */
  private String describeTolerance() {
    if (status.toleratedFailures() > 0 || states.contains(NO_LINK)) {
      return "";
    }
    return "If the leader fails now, no election is possible.";
  }

  /** A leader remains with a write quorum, and replies from {@code min(f + 1, e - 1)} peers. */
  private boolean mayHaveUnseenLeader() {
    int minGroupSize =
        Math.max(
            status.quorums().replicationQuorum(),
            Math.min(membership.getToleratedFailures() + 2, status.electionQuorum()));
    return disconnected.size() >= minGroupSize;
  }

  private String describeUnseenLeader() {
    return mayHaveUnseenLeader()
        ? "If this is a partition, its other side may still have a leader."
        : "";
  }

  private static Diagnosis createLeaderless(
      State state, String summary, String advice, List<Integer> replicas) {
    return new Diagnosis(state, summary, advice, replicas, Membership.NO_REPLICA);
  }

  private boolean hasLink(int from, int to) {
    Message.Heartbeat heartbeat = getHeartbeat(from);
    return heartbeat != null && heartbeat.roundTripMicros()[to] != Observation.UNREACHABLE;
  }

  private Message.@Nullable Heartbeat getHeartbeat(int replica) {
    return replica == Membership.NO_REPLICA
        ? null
        : status.peers().get(replica).getRecentHeartbeat();
  }

  private String getSelfId() {
    return membership.getId(status.self());
  }

  private List<Integer> findReplicas(ReplicaState state) {
    return findReplicas(replica -> states.get(replica) == state);
  }

  private List<Integer> findReplicas(IntPredicate condition) {
    return IntStream.range(0, replicaCount).filter(condition).boxed().toList();
  }

  /** Returns {@code format} with the ids of {@code replicas}, or nothing if there are none. */
  private String formatSentence(String format, List<Integer> replicas) {
    if (replicas.isEmpty()) {
      return "";
    }
    List<String> ids = replicas.stream().map(membership::getId).toList();
    String prefix = String.join(", ", ids.subList(0, ids.size() - 1));
    return format.formatted(prefix.isEmpty() ? ids.getLast() : prefix + " and " + ids.getLast());
  }

  private static String joinSentences(String... sentences) {
    return Stream.of(sentences)
        .filter(sentence -> !sentence.isEmpty())
        .collect(Collectors.joining(" "));
  }
}
