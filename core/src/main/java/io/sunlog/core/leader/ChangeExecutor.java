package io.sunlog.core.leader;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.control.SettingsRounds;
import io.sunlog.core.control.Tuner;
import io.sunlog.core.execution.SaleSchedule;
import io.sunlog.core.lease.Grantor;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.Payload.OperatorAction.Kind;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.PendingSale;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates and executes operators' changes on the leader. Each leaves its ticket in the log. */
final class ChangeExecutor {
  private static final long MAX_TICKET_AGE_MILLIS = 3650L * 24 * 3600 * 1000;

  /** Precedes every request's ticket, so its entry supersedes none. */
  private static final Ticket EARLIEST_TICKET = new Ticket(1, 0, 0);

  private final ReplicaContext context;
  private final Applier applier;
  private final LeaderRole leaderRole;
  private final Tuner tuner;
  private final SettingsRounds settingsRounds;

  ChangeExecutor(
      ReplicaContext context,
      Applier applier,
      LeaderRole leaderRole,
      Tuner tuner,
      SettingsRounds settingsRounds) {
    this.context = context;
    this.applier = applier;
    this.leaderRole = leaderRole;
    this.tuner = tuner;
    this.settingsRounds = settingsRounds;
  }

  /** Returns why {@code change} cannot be executed now, or null. */
  @Nullable String findRefusalReason(Request.Change change) {
    return switch (change) {
      case Request.MoveLeader(int target) -> validateMove(target);
      case Request.ChangePolicy policy -> validatePolicy(policy);
      case Request.AnnounceSale sale when !sale.hasValidDelay() ->
          "delayMillis must be from 0 to %d, not %d"
              .formatted(Request.AnnounceSale.MAX_DELAY_MILLIS, sale.delayMillis());
      case Request.AnnounceSale sale -> validateReplica(sale.replica());
      case Request.CancelAnnouncements(int replica) -> validateReplica(replica);
      case Request.Recover _ -> throw new IllegalArgumentException("no leader executes " + change);
    };
  }

  /** Returns whether {@code change} is a move that must wait for the revocation of a grant. */
  boolean isDelayed(Request.Change change) {
    Grantor grantor = leaderRole.getGrantor();
    return change instanceof Request.MoveLeader(int target)
        && target != context.getSelf()
        && grantor != null
        && grantor.delaysHandoff();
  }

  /**
   * Executes {@code change} and returns null, or appends its refusal and returns the reason.
   *
   * @param round the finished round of a change of the policy; null before protocol 3
   */
  @Nullable String executeChange(
      Request.Change change, Ticket ticket, SettingsRounds.@Nullable Round round) {
    String refusalReason = findRefusalReason(change);
    if (refusalReason == null) {
      switch (change) {
        case Request.MoveLeader(int target) -> moveLeader(target, ticket);
        case Request.ChangePolicy policy -> changePolicy(policy, ticket, round);
        case Request.AnnounceSale sale -> refusalReason = announceSale(sale, ticket);
        case Request.CancelAnnouncements(int replica) -> {
          appendAction(Kind.CANCEL_ANNOUNCEMENTS, findFirstInRegion(replica), ticket);
          tuner.cancelAnnouncements(getRegion(replica));
        }
        case Request.Recover _ ->
            throw new IllegalArgumentException("no leader executes " + change);
      }
    }
    if (refusalReason != null) {
      appendRefusal(ticket);
    }
    return refusalReason;
  }

  /** Appends the entry that refuses every copy of the change with {@code ticket}. */
  void appendRefusal(Ticket ticket) {
    appendAction(Kind.REFUSE_REQUEST, context.getSelf(), ticket);
  }

  /**
   * Removes from each operator's change the configured values that no file has any more, so that a
   * return to such a value counts as an edit. Returns whether it has appended an entry.
   */
  boolean recordFileEdits() {
    boolean appended = false;
    for (Payload.PolicyChange change : applier.getState().listPolicyChanges()) {
      if (recordUnreadFiles(change)) {
        appended = true;
        continue;
      }
      TuningPolicy.Setting setting = change.setting();
      List<Integer> formerValues = change.listConfiguredValues();
      List<Integer> remainingValues =
          formerValues.stream()
              .filter(value -> tuner.getHosts().mayBeConfigured(setting, value))
              .toList();
      if (!remainingValues.isEmpty() && !tuner.getHosts().areAllFilesKnown()) {
        // The change is still in force, and an absent replica's file may have any of its values.
        continue;
      }
      if (!remainingValues.equals(formerValues) && !formerValues.equals(List.of(change.value()))) {
        int ownValue = context.getConfiguredPolicy().getValue(setting);
        leaderRole.appendEntry(
            remainingValues.isEmpty()
                ? new Payload.PolicyChange(setting, ownValue, ownValue, null)
                : Payload.PolicyChange.create(setting, change.value(), remainingValues, null)
                    .withUnreadFiles(change.unreadFiles()));
        appended = true;
      }
    }
    return appended;
  }

  /**
   * Extends {@code change} to the values that its unread files had before it, once their replicas
   * have reported them. Returns whether it has appended an entry.
   */
  private boolean recordUnreadFiles(Payload.PolicyChange change) {
    if (!(change.unreadFiles() instanceof Payload.UnreadFiles(int replicas, long timeMillis))) {
      return false;
    }
    int remainingReplicas = replicas;
    Set<Integer> values = new LinkedHashSet<>(change.listConfiguredValues());
    for (int replica = 0; replica < context.getReplicaCount(); replica++) {
      if (!ReplicaSets.contains(replicas, replica)) {
        continue;
      }
      for (SettingsRounds.DatedValue dated :
          settingsRounds.pollValues(replica, change.setting(), timeMillis)) {
        remainingReplicas &= ~ReplicaSets.of(replica);
        long editMillis = dated.editMillis();
        // A file that was read without this value has got it later, whatever any timestamp shows.
        boolean observedLater =
            (tuner.getHosts().findConfiguredReplicas(change.setting(), dated.value()) & ~replicas)
                != ReplicaSets.EMPTY;
        if (editMillis <= timeMillis && !observedLater) {
          values.add(dated.value());
        }
      }
    }
    if (remainingReplicas == replicas) {
      return false;
    }
    leaderRole.appendEntry(
        Payload.PolicyChange.create(change.setting(), change.value(), List.copyOf(values), null)
            .withUnreadFiles(Payload.UnreadFiles.createIfNotEmpty(remainingReplicas, timeMillis)));
    return true;
  }

  /** Appends one sale that was announced before protocol 3. Returns whether there was one. */
  boolean recordUnloggedSale() {
    if (!isProtocol3InLog()) {
      return false;
    }
    for (PendingSale sale : tuner.listUnloggedSales()) {
      int replica =
          Integer.numberOfTrailingZeros(context.getMembership().findReplicas(sale.region()));
      long delayMillis = (sale.openingNanos() - context.getNowNanos()) / Timeouts.MILLISECOND;
      Ticket currentTicket = new Ticket(0, tuner.getHosts().getTicketTimeMillis(), 0);
      long openingMillis =
          computeOpeningMillis(new Request.AnnounceSale(replica, delayMillis), currentTicket);
      if (hasCapacityFor(new SaleSchedule.Sale(replica, openingMillis))) {
        leaderRole.appendEntry(
            new Payload.OperatorAction(
                Kind.ANNOUNCE_SALE, replica, EARLIEST_TICKET, openingMillis));
        return true;
      }
    }
    return false;
  }

  /** Returns the time since the submission of the request that has {@code ticket}. */
  long computeAgeMillis(Ticket ticket) {
    return Math.max(0, tuner.getHosts().getTicketTimeMillis() - ticket.logTimeMillis());
  }

  /** Returns a warning about the completed {@code change}, or an empty string. */
  String findWarning(Request.Change change) {
    String conflict =
        change instanceof Request.AnnounceSale sale
            ? applier
                .getPolicy()
                .describeAnnouncementConflict(context.getMembership(), getRegion(sale.replica()))
            : "";
    return conflict.isEmpty() ? "" : "the announcement has " + conflict;
  }

  /** Returns whether {@code change} could undo the change that {@code payload} records. */
  boolean isConflict(Request.Change change, Payload payload) {
    return switch (payload) {
      case Payload.PolicyChange entry -> changesSetting(change, entry.setting());
      case Payload.OperatorAction action ->
          switch (action.kind()) {
            case MOVE_LEADER, KEEP_LEADER ->
                changesSetting(change, TuningPolicy.Setting.PINNED_LEADERS);
            case ANNOUNCE_SALE ->
                change instanceof Request.CancelAnnouncements(int replica)
                    && isSameRegion(replica, action);
            case CANCEL_ANNOUNCEMENTS ->
                change instanceof Request.AnnounceSale sale && isSameRegion(sale.replica(), action);
            case REFUSE_REQUEST -> false;
          };
      default -> false;
    };
  }

  /** Returns whether the applied log has the entry of {@code ticket} for {@code setting}. */
  boolean hasChangedSetting(Ticket ticket, TuningPolicy.Setting setting) {
    return applier
            .getState()
            .getChangeHistory()
            .findEntry(
                ticket,
                payload ->
                    payload instanceof Payload.PolicyChange entry && entry.setting() == setting)
        != null;
  }

  static boolean affectsLeadership(Request.Change change) {
    return changesSetting(change, TuningPolicy.Setting.PINNED_LEADERS)
        || changesSetting(change, TuningPolicy.Setting.EXCLUDED_LEADERS);
  }

  /** A move and a pin of the leader can undo each other. */
  private static boolean changesSetting(Request.Change change, TuningPolicy.Setting setting) {
    return change instanceof Request.ChangePolicy policy
        ? policy.values().containsKey(setting)
        : change instanceof Request.MoveLeader && setting == TuningPolicy.Setting.PINNED_LEADERS;
  }

  private boolean isSameRegion(int replica, Payload.OperatorAction action) {
    return validateReplica(replica) == null
        && getRegion(replica).equals(getRegion(action.replica()));
  }

  private String getRegion(int replica) {
    return context.getMembership().getRegion(replica);
  }

  private @Nullable String validateReplica(int index) {
    return index >= 0 && index < context.getReplicaCount()
        ? null
        : "there is no replica with index " + index;
  }

  private @Nullable String validateMove(int target) {
    String violation = validateReplica(target);
    if (violation == null && applier.getPolicy().excludesLeader(target)) {
      return context.getReplicaId(target)
          + " is excluded from leading; change excluded_leaders first";
    }
    if (violation != null || target == context.getSelf()) {
      return violation;
    }
    int pinnedLeaders = applier.getPolicy().pinnedLeaders();
    String reason =
        pinnedLeaders != TuningPolicy.UNPINNED && !ReplicaSets.contains(pinnedLeaders, target)
            ? "is not among the pinned leaders; unpin the leader first"
            : leaderRole.findMoveRefusalReason(target);
    return reason == null ? null : context.getReplicaId(target) + " " + reason;
  }

  private @Nullable String validatePolicy(Request.ChangePolicy change) {
    try {
      applyChange(context.getConfiguredPolicy(), change).validateFor(context.getMembership());
      if (changesSetting(change, TuningPolicy.Setting.PINNED_READ_STRATEGY)
          || changesSetting(change, TuningPolicy.Setting.LEASES_ENABLED)) {
        applyChange(context.getConfiguredPolicy(), change).validateReadStrategy();
      }
      if (affectsLeadership(change)) {
        applyChange(applier.getPolicy(), change).validateLeaders(context.getMembership());
      }
      return null;
    } catch (IllegalArgumentException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static TuningPolicy applyChange(TuningPolicy initial, Request.ChangePolicy change) {
    TuningPolicy policy = initial;
    for (Map.Entry<TuningPolicy.Setting, Integer> entry : change.values().entrySet()) {
      policy = policy.withValue(entry.getKey(), entry.getValue());
    }
    return policy;
  }

  private void moveLeader(int target, Ticket ticket) {
    if (target == context.getSelf()) {
      appendAction(Kind.KEEP_LEADER, target, ticket);
      tuner.recordManualMove(target);
    } else {
      appendAction(Kind.MOVE_LEADER, target, ticket);
      leaderRole.moveLeader(target);
    }
  }

  /** An election may have removed only some of the entries of an earlier copy. */
  private void changePolicy(
      Request.ChangePolicy change, Ticket ticket, SettingsRounds.@Nullable Round round) {
    Payload.UnreadFiles unreadFiles =
        round != null && isProtocol3InLog()
            ? Payload.UnreadFiles.createIfNotEmpty(
                settingsRounds.findUnreadReplicas(round),
                ticket.logTimeMillis() + Administrator.TICKET_ERROR_MILLIS)
            : null;
    change
        .values()
        .forEach(
            (setting, value) -> {
              if (!hasChangedSetting(ticket, setting)) {
                leaderRole.appendEntry(
                    Payload.PolicyChange.create(
                            setting, value, listConfiguredValues(setting), ticket)
                        .withUnreadFiles(unreadFiles));
              }
            });
  }

  private @Nullable String announceSale(Request.AnnounceSale sale, Ticket ticket) {
    int replica = findFirstInRegion(sale.replica());
    Long openingMillis = null;
    boolean accepted;
    if (isProtocol3InLog()) {
      openingMillis = computeOpeningMillis(sale, ticket);
      accepted = hasCapacityFor(new SaleSchedule.Sale(replica, openingMillis));
    } else {
      accepted = tuner.announceSale(getRegion(replica), sale.delayMillis() * Timeouts.MILLISECOND);
    }
    if (!accepted) {
      return "at most " + Controller.MAX_ANNOUNCEMENT_COUNT + " sales can be announced at a time";
    }
    leaderRole.appendEntry(
        new Payload.OperatorAction(Kind.ANNOUNCE_SALE, replica, ticket, openingMillis));
    return null;
  }

  /** A ticket from before protocol 3 has a log time, by which it would be decades old. */
  private long computeOpeningMillis(Request.AnnounceSale sale, Ticket ticket) {
    long ageMillis = computeAgeMillis(ticket);
    return tuner.getHosts().getClusterTimeMillis()
        + sale.delayMillis()
        - (ageMillis > MAX_TICKET_AGE_MILLIS ? 0 : ageMillis);
  }

  private boolean hasCapacityFor(SaleSchedule.Sale sale) {
    long endedMillis = tuner.getHosts().getClusterTimeMillis() - Controller.SALE_HOLD_MILLIS;
    return applier.getState().getSaleSchedule().sales().stream()
            .filter(other -> other.openingMillis() > endedMillis && !sale.replacesSale(other))
            .count()
        < Controller.MAX_ANNOUNCEMENT_COUNT;
  }

  private List<Integer> listConfiguredValues(TuningPolicy.Setting setting) {
    return isProtocol3InLog()
        ? tuner.getHosts().listConfiguredValues(setting)
        : List.of(context.getConfiguredPolicy().getValue(setting));
  }

  boolean isProtocol3InLog() {
    return applier.getState().getClusterVersion().protocol() >= 3;
  }

  private int findFirstInRegion(int replica) {
    return Integer.numberOfTrailingZeros(context.getMembership().findReplicas(getRegion(replica)));
  }

  private void appendAction(Kind kind, int replica, Ticket ticket) {
    leaderRole.appendEntry(new Payload.OperatorAction(kind, replica, ticket));
  }
}
