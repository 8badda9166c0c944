package io.sunlog.core.control;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.support.Timeouts;
import java.util.stream.IntStream;

/**
 * Makes all replicas read their configuration files before the leader appends a change of the
 * policy, so that the change holds on every earlier edit.
 */
public final class SettingsRounds {
  /** A replica that has not replied by then has usually reported its edit after a poll. */
  private static final long ROUND_TIMEOUT_NANOS = 1500 * Timeouts.MILLISECOND;

  public record Round(long number, long startNanos) {}

  private final ReplicaContext context;
  private final PeerTable peers;
  private final HostReports hosts;

  /** For each replica, the latest round that it has answered. */
  private final long[] answeredRounds;

  private long lastRound;

  public SettingsRounds(ReplicaContext context, PeerTable peers, HostReports hosts) {
    this.context = context;
    this.peers = peers;
    this.hosts = hosts;
    answeredRounds = new long[context.getReplicaCount()];
  }

  /** Queries all replicas, this one included. Needs protocol 3. */
  public Round startRound() {
    long number = ++lastRound;
    context.multicastMessage(context.getPeerSet(), new Message.SettingsQuery(number));
    context.refreshSettings(() -> recordAnswer(context.getSelf(), number));
    return new Round(number, context.getNowNanos());
  }

  /** Returns whether all connected replicas have answered {@code round}, or it has timed out. */
  public boolean isFinished(Round round) {
    return context.getNowNanos() - round.startNanos() >= ROUND_TIMEOUT_NANOS
        || IntStream.range(0, answeredRounds.length)
            .filter(replica -> replica == context.getSelf() || peers.isConnected(replica))
            .allMatch(replica -> answeredRounds[replica] >= round.number());
  }

  public void handleQuery(int sender, long senderBootId, Message.SettingsQuery query) {
    context.refreshSettings(
        () ->
            context.sendMessage(
                sender,
                new Message.SettingsReply(senderBootId, query.round(), hosts.getOwnSettings())));
  }

  public void handleReply(int sender, long senderBootId, Message.SettingsReply reply) {
    if (reply.leaderBootId() == context.getBootId() && reply.round() > answeredRounds[sender]) {
      hosts.recordSettings(sender, senderBootId, reply.settings());
      recordAnswer(sender, reply.round());
    }
  }

  private void recordAnswer(int replica, long round) {
    answeredRounds[replica] = Math.max(answeredRounds[replica], round);
  }
}
