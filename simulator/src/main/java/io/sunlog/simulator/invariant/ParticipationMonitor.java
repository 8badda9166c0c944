package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.invariant.Participation.Contact;
import io.sunlog.simulator.invariant.Participation.Kind;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Reports to the {@link RollbackAudit} what one start of a replica does on a rolled-back disk. */
final class ParticipationMonitor {
  private final RollbackAudit audit;
  private final DiskMonitor disk;
  private final PromotionMonitor promotion;
  private final Supplier<EntryNode> log;
  private final int self;
  private final long startNanos;
  private final Map<Integer, Contact> contacts = new HashMap<>();
  private final Map<Integer, LogPosition> commitPositions = new HashMap<>();

  private long term;

  ParticipationMonitor(
      RollbackAudit audit,
      DiskMonitor disk,
      PromotionMonitor promotion,
      Supplier<EntryNode> log,
      int self) {
    this.audit = audit;
    this.disk = disk;
    this.promotion = promotion;
    this.log = log;
    this.self = self;
    startNanos = audit.getNowNanos();
  }

  void observeReceivedMessage(int sender, long senderBootId, Message message) {
    if (disk.isIntact()) {
      return;
    }
    if (message instanceof Message.Heartbeat heartbeat) {
      commitPositions.put(sender, heartbeat.commitPosition());
    } else if (message instanceof Message.HeartbeatReply reply
        && promotion.isHandled(sender, senderBootId, reply)) {
      observeReply(sender, reply);
    }
  }

  void observeSentMessage(int recipients, Message message) {
    switch (message) {
      case Message.Heartbeat heartbeat -> observeTerm(heartbeat.term());
      case Message.HeartbeatReply reply -> observeTerm(reply.term());
      case Message.AppendAccepted reply -> observeTerm(reply.term());
      case Message.VoteReply reply when !reply.preVote() -> observeVote(reply.term());
      case Message.FastVote vote -> observeVote(vote.ballot().term());
      case Message.ProbeReply reply -> {
        observeTerm(reply.term());
        recordParticipation(Kind.PROBE_REPLY, Integer.numberOfTrailingZeros(recipients));
      }
      // A gateway counts its own state in its rounds.
      case Message.ReadProbe probe when probe.gateway() == self -> {
        observeTerm(term);
        recordParticipation(Kind.PROBE_REPLY, self);
      }
      default -> {}
    }
  }

  /** Observes a vote for a peer, or the replica's own in an election that it has won. */
  void observeVote(long electionTerm) {
    recordParticipation(Kind.VOTE, electionTerm);
  }

  private void observeTerm(long presentTerm) {
    term = presentTerm;
    if (term < disk.getLostTerm()) {
      recordParticipation(Kind.SUPPORT_OF_TERM, term);
    }
  }

  private void observeReply(int sender, Message.HeartbeatReply reply) {
    LogPosition position = reply.disk().lastPosition();
    Contact earlier = contacts.get(sender);
    boolean verifying = !promotion.isPromotionStarted();
    contacts.put(
        sender,
        new Contact(
            earlier == null || (verifying && position.isAfter(earlier.reportedPosition()))
                ? position
                : earlier.reportedPosition(),
            earlier == null || (verifying && reply.term() > earlier.reportedTerm())
                ? reply.term()
                : earlier.reportedTerm(),
            position,
            commitPositions.getOrDefault(sender, LogPosition.ORIGIN),
            audit.getNowNanos()));
  }

  private void recordParticipation(Kind kind, long subject) {
    if (disk.isBehind() && promotion.isVoter()) {
      audit.recordParticipation(
          new Participation(
              self,
              kind,
              subject,
              startNanos,
              audit.getNowNanos(),
              log.get(),
              Map.copyOf(contacts)));
    }
  }
}
