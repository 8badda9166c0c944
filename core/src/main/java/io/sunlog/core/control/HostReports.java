package io.sunlog.core.control;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.execution.SaleSchedule;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exchanges {@link Message.HostReport}s, and gives the cluster time and the peers' settings. */
public final class HostReports {
  private static final long REPORT_INTERVAL_NANOS = 1000 * Timeouts.MILLISECOND;

  /** The age of the latest ticket from which {@link #ticketOffsetMillis} is no longer needed. */
  private static final long TICKET_OFFSET_RETENTION_MILLIS = 60_000;

  /** A previous ticket that is further ahead was dated by a wrong clock. */
  private static final long MAX_TIE_MILLIS = 50;

  /** A smaller change of the wall clock's offset is not worth a write. */
  private static final long MIN_OFFSET_CHANGE_MILLIS = 1000;

  /** What the file of the start {@code bootId} of a replica has now. */
  private record ReloadedSettings(long bootId, Request.ReportSettings report) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final PeerTable peers;
  private final Applier applier;
  private final ClusterClock clock;
  private final @Nullable TuningPolicy[] configuredPolicies;

  /** Null for a replica whose settings have not been edited since its start. */
  private final @Nullable ReloadedSettings[] reloadedSettings;

  /** For each setting, the boot time since which this replica's file is known to have its value. */
  private final Map<TuningPolicy.Setting, Long> editTimesNanos =
      new EnumMap<>(TuningPolicy.Setting.class);

  /** For each setting, a boot time by which the file had the value that this start has read. */
  private final Map<TuningPolicy.Setting, Long> initialEditTimesNanos =
      new EnumMap<>(TuningPolicy.Setting.class);

  /** For each peer, the start to which the present report has been sent, or 0. */
  private final long[] informedBootIds;

  private final ReplicaContext.Stopwatch sinceReport;
  private final ReplicaContext.Stopwatch sinceClockUpdate;
  private boolean reportedEstablished;
  private long lastIssuedMillis;

  /** Positive only after a wrong clock has dated a ticket ahead of the cluster time. */
  private long ticketOffsetMillis;

  HostReports(ReplicaContext context, LocalState local, Applier applier) {
    this.context = context;
    this.local = local;
    this.peers = local.peers();
    this.applier = applier;
    clock = new ClusterClock(context, local.metadata().getWallClockOffsetMillis());
    configuredPolicies = new TuningPolicy[context.getReplicaCount()];
    configuredPolicies[context.getSelf()] = context.getConfiguredPolicy();
    reloadedSettings = new ReloadedSettings[context.getReplicaCount()];
    informedBootIds = new long[context.getReplicaCount()];
    sinceReport = context.startStopwatch();
    sinceClockUpdate = context.startStopwatch();
    for (TuningPolicy.Setting setting : TuningPolicy.Setting.values()) {
      initialEditTimesNanos.put(setting, context.getNowNanos());
    }
  }

  public void recordHeartbeat(int sender, long bootId, Message.Heartbeat heartbeat) {
    if (peers.getBootId(sender) == bootId) {
      clock.recordReading(
          sender, bootId, heartbeat.sentNanos(), estimateTransitNanos(ReplicaSets.of(sender)));
    }
  }

  /** Returns the one-way delay from the farthest of {@code replicas}. */
  public long estimateTransitNanos(int replicas) {
    return Math.min(
        peers.getLongestRoundTripNanos(replicas) / 2,
        Ticket.MAX_TRANSIT_MILLIS * Timeouts.MILLISECOND);
  }

  public void recordReport(int sender, long bootId, Message.HostReport report) {
    clock.recordReport(sender, bootId, report);
    configuredPolicies[sender] = report.configuredPolicy();
    ReloadedSettings reloaded = reloadedSettings[sender];
    if (report.reloadedSettings() != null) {
      recordSettings(sender, bootId, report.reloadedSettings());
    } else if (reloaded != null && reloaded.bootId() != bootId) {
      reloadedSettings[sender] = null;
    }
  }

  public void recordSettings(int sender, long bootId, Request.ReportSettings report) {
    reloadedSettings[sender] = new ReloadedSettings(bootId, report);
  }

  /** Returns the settings of this replica's file, as it was last read. */
  Request.ReportSettings getOwnSettings() {
    ReloadedSettings reloaded = reloadedSettings[context.getSelf()];
    return reloaded != null
        ? reloaded.report()
        : Request.ReportSettings.create(context.getConfiguredPolicy());
  }

  /** Records the present settings of this replica's file, and sends an edit at once. */
  public void publishSettings(Request.ReportSettings report) {
    recordEditTimes(report);
    if (!report.values().equals(getOwnSettings().values())) {
      recordSettings(
          context.getSelf(), context.getBootId(), new Request.ReportSettings(report.values()));
      Arrays.fill(informedBootIds, 0);
      sendReports();
    }
    if (reloadedSettings[context.getSelf()] == null) {
      editTimesNanos.forEach(
          (setting, editNanos) -> initialEditTimesNanos.merge(setting, editNanos, Math::min));
    }
  }

  /** An unchanged value keeps its time, as the modification then concerned another setting. */
  private void recordEditTimes(Request.ReportSettings report) {
    Map<TuningPolicy.Setting, Integer> previousValues = getOwnSettings().values();
    editTimesNanos
        .keySet()
        .removeIf(
            setting -> !Objects.equals(previousValues.get(setting), report.values().get(setting)));
    if (report.modifiedMillis() != null) {
      long ageMillis = Math.max(0, context.getWallTimeMillis() - report.modifiedMillis());
      for (TuningPolicy.Setting setting : report.values().keySet()) {
        editTimesNanos.putIfAbsent(
            setting, context.getNowNanos() - ageMillis * Timeouts.MILLISECOND);
      }
    }
  }

  /** Returns {@link Message.SettingsReply#agesMillis} for this replica's file. */
  Map<TuningPolicy.Setting, Long> computeSettingAgesMillis() {
    return computeAgesMillis(editTimesNanos);
  }

  /** Returns {@link Message.SettingsReply#initialAgesMillis} for this replica. */
  Map<TuningPolicy.Setting, Long> computeInitialAgesMillis() {
    return computeAgesMillis(initialEditTimesNanos);
  }

  private Map<TuningPolicy.Setting, Long> computeAgesMillis(
      Map<TuningPolicy.Setting, Long> timesNanos) {
    Map<TuningPolicy.Setting, Long> agesMillis = new EnumMap<>(timesNanos);
    agesMillis.replaceAll(
        (_, editNanos) -> Math.max(0, context.getNowNanos() - editNanos) / Timeouts.MILLISECOND);
    return agesMillis;
  }

  public void advanceTime() {
    if (sinceClockUpdate.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      clock.advanceTime();
      saveWallClockOffset();
      if (local.terms().getLeader() == context.getSelf()
          && applier.getState().getTerm() == local.terms().getTerm()) {
        getTicketTimeMillis();
      }
    }
    if (sinceReport.restartIfElapsed(REPORT_INTERVAL_NANOS)
        || reportedEstablished != clock.isEstablished()) {
      reportedEstablished = clock.isEstablished();
      Arrays.fill(informedBootIds, 0);
    }
    sendReports();
  }

  /** Edited settings also go as a proxied request, so they precede this gateway's later changes. */
  private void sendReports() {
    int recipients = ReplicaSets.EMPTY;
    for (int peer = 0; peer < informedBootIds.length; peer++) {
      if (informedBootIds[peer] != peers.getBootId(peer)
          && peers.isConnected(peer)
          && peers.supportsProtocol(peer, 3)) {
        informedBootIds[peer] = peers.getBootId(peer);
        recipients |= ReplicaSets.of(peer);
      }
    }
    if (recipients != ReplicaSets.EMPTY) {
      ReloadedSettings reloaded = reloadedSettings[context.getSelf()];
      context.multicastMessage(
          recipients, clock.createReport(reloaded == null ? null : reloaded.report()));
      if (reloaded != null) {
        context.multicastMessage(recipients, new Message.ProxyRequest(0, reloaded.report()));
      }
    }
  }

  /** Lets a sale that is ahead by either clock keep its opening through a restart of all. */
  private void saveWallClockOffset() {
    if (!clock.isEstablished()) {
      return;
    }
    long timeMillis = clock.getTimeMillis();
    List<SaleSchedule.Sale> sales = applier.getState().getSaleSchedule().sales();
    long offsetMillis =
        !sales.isEmpty()
                && sales.getLast().openingMillis()
                    > Math.min(timeMillis, context.getWallTimeMillis())
            ? timeMillis - context.getWallTimeMillis()
            : 0;
    if (Math.abs(offsetMillis - local.metadata().getWallClockOffsetMillis())
        >= MIN_OFFSET_CHANGE_MILLIS) {
      local.metadata().setWallClockOffsetMillis(offsetMillis);
    }
  }

  /** Returns the time of the {@link ClusterClock}. */
  public long getClusterTimeMillis() {
    return clock.getTimeMillis();
  }

  /**
   * Returns when the start {@code bootId} of {@code peer} sent a message that arrived at {@code
   * arrivalNanos}, if it was as fast as the fastest recent heartbeat. The result is on the peer's
   * boot clock, or null before its first heartbeat.
   */
  public @Nullable Long estimateSentNanos(int peer, long bootId, long arrivalNanos) {
    return clock.estimateSentNanos(peer, bootId, arrivalNanos);
  }

  /** Returns, on the leader, the cluster time with an offset that keeps it after all tickets. */
  public long getTicketTimeMillis() {
    long latestMillis = applier.getState().getChangeHistory().getLatestTicketMillis();
    clock.startIfUnknown(Math.max(latestMillis, local.log().getLogTimeMillis()));
    long timeMillis = clock.getTimeMillis();
    ticketOffsetMillis =
        timeMillis - latestMillis > TICKET_OFFSET_RETENTION_MILLIS
            ? 0
            : Math.max(ticketOffsetMillis, latestMillis + 1 - timeMillis);
    return timeMillis + ticketOffsetMillis;
  }

  /** Returns the time of a new ticket, which breaks a tie with the previous one. */
  public long issueTicketTime() {
    long timeMillis = getTicketTimeMillis();
    boolean tied = timeMillis <= lastIssuedMillis && lastIssuedMillis - timeMillis < MAX_TIE_MILLIS;
    lastIssuedMillis = tied ? lastIssuedMillis + 1 : timeMillis;
    return lastIssuedMillis;
  }

  /** Returns the distinct values of {@code setting} in the known files, at the start and now. */
  public List<Integer> listConfiguredValues(TuningPolicy.Setting setting) {
    return Stream.concat(
            Arrays.stream(configuredPolicies)
                .filter(Objects::nonNull)
                .map(policy -> policy.getValue(setting)),
            Arrays.stream(reloadedSettings)
                .filter(Objects::nonNull)
                .flatMap(reloaded -> Stream.ofNullable(reloaded.report().values().get(setting))))
        .distinct()
        .limit(Membership.MAX_REPLICA_COUNT)
        .toList();
  }

  /** Returns whether a file is known to have {@code value}, or a connected peer's is not known. */
  public boolean mayBeConfigured(TuningPolicy.Setting setting, int value) {
    for (int replica = 0; replica < configuredPolicies.length; replica++) {
      if (configuredPolicies[replica] == null && peers.isConnected(replica)) {
        return true;
      }
    }
    return listConfiguredValues(setting).contains(value);
  }

  /**
   * Returns the set of replicas whose files are known to have {@code value}, at the start or now.
   */
  public int findConfiguredReplicas(TuningPolicy.Setting setting, int value) {
    int replicas = ReplicaSets.EMPTY;
    for (int replica = 0; replica < configuredPolicies.length; replica++) {
      TuningPolicy configured = configuredPolicies[replica];
      ReloadedSettings reloaded = reloadedSettings[replica];
      if ((configured != null && configured.getValue(setting) == value)
          || (reloaded != null && Objects.equals(reloaded.report().values().get(setting), value))) {
        replicas |= ReplicaSets.of(replica);
      }
    }
    return replicas;
  }

  /** Returns whether every replica has reported its file since this replica's start. */
  public boolean areAllFilesKnown() {
    return Arrays.stream(configuredPolicies).allMatch(Objects::nonNull);
  }

  /** Returns whether {@code peer} has other settings, by which it would hand the leadership on. */
  boolean rejectsLeadership(int peer) {
    TuningPolicy configured = configuredPolicies[peer];
    if (configured == null || configured.equals(context.getConfiguredPolicy())) {
      return false;
    }
    TuningPolicy policy = applier.getState().overridePolicy(configured);
    int pinned = policy.pinnedLeaders();
    return policy.excludesLeader(peer)
        || (pinned != TuningPolicy.UNPINNED
            && pinned != applier.getPolicy().pinnedLeaders()
            && !ReplicaSets.contains(pinned, peer));
  }
}
