package io.sunlog.core.gateway;

import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.TuningPolicy;
import java.nio.charset.StandardCharsets;

/** Converts the logged result of an operator's change to its {@link Outcome}. */
final class ChangeOutcomes {
  private ChangeOutcomes() {}

  /** {@code policy} is the one in force, which decides only the warning about an announcement. */
  static Outcome createOutcome(
      Payload.OperatorChange change,
      ChangeResult result,
      Membership membership,
      TuningPolicy policy) {
    OperatorCommand command = change.command();
    String target =
        command instanceof OperatorCommand.MoveLeader move ? membership.getId(move.target()) : "";
    TuningPolicy requested =
        command instanceof OperatorCommand.SetPolicy set ? policy.withValues(set.values()) : policy;
    return switch (result.code()) {
      case APPLIED ->
          new Outcome.Completed(
              result.index(),
              findWarning(command, membership, policy).getBytes(StandardCharsets.UTF_8));
      case REVISION_MISMATCH -> new Outcome.RevisionMismatch(result.index(), result.value());
      case LEADER_OBJECTED -> new Outcome.Refused(result.objection());
      case QUORUM_BELOW_MINIMUM ->
          new Outcome.Refused(
              "replication_quorum cannot be %d while min_replication_quorum is %d"
                  .formatted(requested.pinnedReplicationQuorum(), result.value()));
      case MINIMUM_ABOVE_QUORUM ->
          new Outcome.Refused(
              "min_replication_quorum cannot be %d while replication_quorum is pinned to %d"
                  .formatted(requested.minReplicationQuorum(), result.value()));
      case PINNED_LEADERS_EXCLUDED -> new Outcome.Refused(TuningPolicy.PINNED_LEADERS_EXCLUDED);
      case TARGET_EXCLUDED ->
          new Outcome.Refused(target + " is excluded from leading; change excluded_leaders first");
      case TARGET_NOT_PINNED ->
          new Outcome.Refused(target + " is not among the pinned leaders; unpin the leader first");
      case OPENING_OUT_OF_RANGE ->
          new Outcome.Refused(
              "opens_at_ms must be within 30 days of the leader's clock, %d, but is %d"
                  .formatted(
                      result.value(), ((OperatorCommand.AnnounceSale) command).openingMillis()));
      case TOO_MANY_SALES ->
          new Outcome.Refused(
              "at most " + Controller.MAX_ANNOUNCEMENT_COUNT + " sales can be announced at a time");
      case SEQUENCE_REUSED -> new Outcome.SequenceReused();
      case SESSION_EXPIRED -> new Outcome.SessionExpired();
    };
  }

  private static String findWarning(
      OperatorCommand command, Membership membership, TuningPolicy policy) {
    String conflict =
        command instanceof OperatorCommand.AnnounceSale sale
            ? policy.describeAnnouncementConflict(membership, membership.getRegion(sale.replica()))
            : "";
    return conflict.isEmpty() ? "" : "the announcement has " + conflict;
  }
}
