package io.sunlog.core.control;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes all replicas read their configuration files before the leader appends a change of the
 * policy, so that the change holds on every earlier edit. A replica that misses this round is
 * queried when it returns.
 */
public final class SettingsRounds {
  /** A replica that has not replied by then has usually reported its edit after a poll. */
  private static final long ROUND_TIMEOUT_NANOS = 1500 * Timeouts.MILLISECOND;

  /** The time beyond the round trip in which a distant replica must answer a query. */
  private static final long QUERY_MARGIN_NANOS = 500 * Timeouts.MILLISECOND;

  public record Round(long number, long startNanos) {}

  /** A file got {@code value} at the ticket time {@code editMillis}, or earlier. */
  public record DatedValue(int value, long editMillis) {}

  /** The {@code reply} to the query of one replica, which it sent at about {@code sentNanos}. */
  private record FileReading(Round query, Message.SettingsReply reply, long sentNanos) {}

  private final ReplicaContext context;
  private final PeerTable peers;
  private final HostReports hosts;

  /** For each replica, the latest round that it has answered. */
  private final long[] answeredRounds;

  /** For each replica, the unanswered query that went to it alone. */
  private final @Nullable Round[] queries;

  private final @Nullable FileReading[] readings;
  private long lastRound;

  public SettingsRounds(ReplicaContext context, PeerTable peers, HostReports hosts) {
    this.context = context;
    this.peers = peers;
    this.hosts = hosts;
    answeredRounds = new long[context.getReplicaCount()];
    queries = new Round[context.getReplicaCount()];
    readings = new FileReading[context.getReplicaCount()];
  }

  /** Queries all replicas, this one included. Needs protocol 3. */
  public Round startRound() {
    long number = ++lastRound;
    context.multicastMessage(context.getPeerSet(), new Message.SettingsQuery(number));
    context.refreshSettings(() -> recordAnswer(context.getSelf(), number));
    return new Round(number, context.getNowNanos());
  }

  /**
   * Returns whether all connected replicas have answered {@code round}, or it has timed out. A
   * replica that is too distant to answer in time can only report an edit after a poll, so its
   * timeout counts from the change's submission, which was {@code ticketAgeMillis} ago.
   */
  public boolean isFinished(Round round, long ticketAgeMillis) {
    boolean awaitsPolls = ticketAgeMillis < ROUND_TIMEOUT_NANOS / Timeouts.MILLISECOND;
    return hasTimedOut(round)
        || IntStream.range(0, answeredRounds.length)
            .filter(this::isReachable)
            .filter(replica -> awaitsPolls || getRoundTripNanos(replica) < ROUND_TIMEOUT_NANOS)
            .allMatch(replica -> answeredRounds[replica] >= round.number());
  }

  /** Returns the set of replicas that have not answered {@code round}. */
  public int findUnreadReplicas(Round round) {
    return IntStream.range(0, answeredRounds.length)
        .filter(replica -> answeredRounds[replica] < round.number())
        .reduce(ReplicaSets.EMPTY, (replicas, replica) -> replicas | ReplicaSets.of(replica));
  }

  /**
   * Returns the values of {@code setting} at the start of {@code replica}, and in a reading of its
   * file after the ticket time {@code minTimeMillis}. Without such a reading, it queries that
   * replica and returns no value, as it does after a reading whose order is ambiguous.
   */
  public List<DatedValue> pollValues(
      int replica, TuningPolicy.Setting setting, long minTimeMillis) {
    FileReading reading = readings[replica];
    if (reading != null && convertToTicketTime(reading.query().startNanos()) >= minTimeMillis) {
      Integer value = reading.reply().settings().values().get(setting);
      Long ageMillis = reading.reply().agesMillis().get(setting);
      Integer initialValue = reading.reply().initialSettings().values().get(setting);
      Long initialAgeMillis = reading.reply().initialAgesMillis().get(setting);
      if (value != null && ageMillis != null && initialValue != null && initialAgeMillis != null) {
        long sentMillis = convertToTicketTime(reading.sentNanos());
        List<DatedValue> values =
            List.of(
                new DatedValue(initialValue, sentMillis - initialAgeMillis),
                new DatedValue(value, sentMillis - ageMillis));
        if (values.stream().noneMatch(dated -> isOrderAmbiguous(reading, dated, minTimeMillis))) {
          return values;
        }
      }
    }
    queryReplica(replica);
    return List.of();
  }

  /**
   * Returns whether {@code dated} may be after {@code timeMillis} only because the reply of a slow
   * {@code reading} took longer than its estimated transit.
   */
  private static boolean isOrderAmbiguous(FileReading reading, DatedValue dated, long timeMillis) {
    long errorMillis = (reading.sentNanos() - reading.query().startNanos()) / Timeouts.MILLISECOND;
    return errorMillis > Ticket.MAX_TRANSIT_MILLIS
        && dated.editMillis() > timeMillis
        && dated.editMillis() - errorMillis <= timeMillis;
  }

  /** Repeats a query that has timed out, because a delayed reply dates an edit too late. */
  private void queryReplica(int replica) {
    Round pending = queries[replica];
    if (!isReachable(replica) || (pending != null && !hasQueryTimedOut(pending, replica))) {
      return;
    }
    long number = ++lastRound;
    queries[replica] = new Round(number, context.getNowNanos());
    if (replica == context.getSelf()) {
      long bootId = context.getBootId();
      context.refreshSettings(() -> recordReading(replica, createReply(bootId, number)));
    } else {
      context.sendMessage(replica, new Message.SettingsQuery(number));
    }
  }

  public void handleQuery(int sender, long senderBootId, Message.SettingsQuery query) {
    context.refreshSettings(
        () -> context.sendMessage(sender, createReply(senderBootId, query.round())));
  }

  public void handleReply(int sender, long senderBootId, Message.SettingsReply reply) {
    if (reply.leaderBootId() == context.getBootId() && reply.round() > answeredRounds[sender]) {
      hosts.recordSettings(sender, senderBootId, reply.settings());
      recordAnswer(sender, reply.round());
      recordReading(sender, reply);
    }
  }

  private Message.SettingsReply createReply(long leaderBootId, long round) {
    return new Message.SettingsReply(
        leaderBootId,
        round,
        hosts.getOwnSettings(),
        hosts.computeSettingAgesMillis(),
        Request.ReportSettings.create(context.getConfiguredPolicy()),
        hosts.computeInitialAgesMillis());
  }

  private void recordReading(int replica, Message.SettingsReply reply) {
    Round query = queries[replica];
    if (query != null && query.number() == reply.round() && !hasQueryTimedOut(query, replica)) {
      queries[replica] = null;
      long sentNanos = context.getNowNanos() - hosts.estimateTransitNanos(ReplicaSets.of(replica));
      readings[replica] = new FileReading(query, reply, sentNanos);
    }
  }

  private long convertToTicketTime(long bootNanos) {
    return hosts.getTicketTimeMillis() - (context.getNowNanos() - bootNanos) / Timeouts.MILLISECOND;
  }

  private boolean hasTimedOut(Round round) {
    return context.getNowNanos() - round.startNanos() >= ROUND_TIMEOUT_NANOS;
  }

  private boolean hasQueryTimedOut(Round query, int replica) {
    return context.getNowNanos() - query.startNanos()
        >= Math.max(ROUND_TIMEOUT_NANOS, getRoundTripNanos(replica) + QUERY_MARGIN_NANOS);
  }

  private long getRoundTripNanos(int replica) {
    return peers.getLongestRoundTripNanos(ReplicaSets.of(replica));
  }

  private boolean isReachable(int replica) {
    return replica == context.getSelf() || peers.isConnected(replica);
  }

  private void recordAnswer(int replica, long round) {
    answeredRounds[replica] = Math.max(answeredRounds[replica], round);
  }
}
