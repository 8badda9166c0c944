package io.sunlog.server.translation;

import com.google.protobuf.ByteString;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ActivateEntry;
import io.sunlog.api.v1.ClusterVersionEntry;
import io.sunlog.api.v1.ConfigurationEntry;
import io.sunlog.api.v1.ExpiryEntry;
import io.sunlog.api.v1.GrantEntry;
import io.sunlog.api.v1.HandoffEntry;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.MemoryBudgetEntry;
import io.sunlog.api.v1.NoOpEntry;
import io.sunlog.api.v1.OperatorActionEntry;
import io.sunlog.api.v1.PaddingEntry;
import io.sunlog.api.v1.PolicyEntry;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.RecoveryEntry;
import io.sunlog.api.v1.RejoinEntry;
import io.sunlog.api.v1.RevokeEntry;
import io.sunlog.api.v1.SkippedWriteEntry;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Converts applied log entries to change feed entries. It is thread-safe. */
public final class FeedTranslator {
  public static final int MAX_LIMIT = 10_000;

  private static final int DEFAULT_LIMIT = 1000;
  private static final int INITIAL_EXTRA_BYTES = 112;
  private static final String RETENTION_SETTING = "retention_index";
  private static final String WINDOW_SETTING = "index_window";

  private final ClientIdCodec clientIds;
  private final Membership membership;
  private final PolicyTranslator policies;

  public FeedTranslator(String clusterId, Membership membership) {
    clientIds = new ClientIdCodec(clusterId);
    this.membership = membership;
    policies = new PolicyTranslator(membership);
  }

  /** Returns whether the filter {@code key} selects {@code applied}; see {@link FeedKeys}. */
  public static boolean hasKey(AppliedEntry applied, String key) {
    return FeedKeys.listKeys(applied, findCommand(applied)).contains(key);
  }

  /** Returns the write or expiry that {@code applied} executed, or null. */
  public static @Nullable Command findCommand(AppliedEntry applied) {
    if (applied.disposition() != AppliedEntry.Disposition.EXECUTED) {
      return null;
    }
    byte[] command =
        switch (applied.entry().decodePayload()) {
          case Payload.ClientCommand client -> client.command();
          case Payload.ScheduledCommand scheduled -> scheduled.command();
          default ->
              throw new IllegalArgumentException(
                  "executed entry " + applied.entry() + " has no command");
        };
    return CommandCodec.decodeCommand(command);
  }

  /** Returns {@code request} with its default limit, or throws {@link IllegalArgumentException}. */
  public static ReadLogRequest validateRequest(ReadLogRequest request) {
    Limits.checkRange("from", request.getFrom(), 0, Long.MAX_VALUE - MAX_LIMIT);
    Limits.checkRange("limit", request.getLimit(), 0, MAX_LIMIT);
    Limits.checkRange("feed_version", request.getFeedVersion(), 0, Integer.MAX_VALUE);
    if (!request.getEvent().isEmpty()) {
      Limits.checkEventId("event", request.getEvent());
    }
    if (!request.getStream().isEmpty()) {
      Limits.checkEventId("stream", request.getStream());
      if (!request.getEvent().isEmpty()) {
        throw new IllegalArgumentException(
            "stream excludes event, but event is " + Limits.quoteText(request.getEvent()));
      }
    }
    return request.getLimit() == 0 ? request.toBuilder().setLimit(DEFAULT_LIMIT).build() : request;
  }

  public LogEntry translateEntry(AppliedEntry applied) {
    return translateEntry(applied.entry(), applied);
  }

  /** Returns the encoding of {@link #translateEntry}, which it does not build for a write. */
  public ByteString encodeEntry(AppliedEntry applied) {
    return encodeEntry(applied, null);
  }

  /** {@code decoded} is null, or the entry's command, which then is not decoded again. */
  public ByteString encodeEntry(AppliedEntry applied, @Nullable Command decoded) {
    io.sunlog.core.model.log.LogEntry stored = applied.entry();
    if (applied.disposition() != AppliedEntry.Disposition.EXECUTED
        || !(stored.decodePayload() instanceof Payload.ClientCommand client)) {
      return translateEntry(applied).toByteString();
    }
    byte[] request =
        CommandFormatter.formatCommand(
                decoded == null ? CommandCodec.decodeCommand(client.command()) : decoded)
            .build()
            .toByteArray();
    ProtoOutput output =
        new ProtoOutput(request.length + applied.result().length + INITIAL_EXTRA_BYTES);
    output.writeNumber(LogEntry.INDEX_FIELD_NUMBER, stored.getIndex());
    output.writeNumber(LogEntry.TERM_FIELD_NUMBER, stored.getTerm());
    output.writeNumber(LogEntry.LOG_TIME_MS_FIELD_NUMBER, stored.getLogTimeMillis());
    output.writeNumber(LogEntry.WALL_TIME_MS_FIELD_NUMBER, stored.getWallTimeMillis());
    int writeStart = output.startMessage(LogEntry.WRITE_FIELD_NUMBER);
    output.writeBytes(
        WriteEntry.CLIENT_ID_FIELD_NUMBER, clientIds.encodeClientId(client.clientId()));
    output.writeNumber(WriteEntry.SEQUENCE_FIELD_NUMBER, client.sequence());
    output.writeBytes(WriteEntry.REQUEST_FIELD_NUMBER, request);
    int resultStart = output.startMessage(WriteEntry.RESULT_FIELD_NUMBER);
    ResultEncoder.writeResult(output, stored.getIndex(), applied.result(), 0);
    output.endMessage(resultStart);
    output.endMessage(writeStart);
    return output.finishMessage();
  }

  /** Translates an entry as the log stores it, which is without a result. */
  public LogEntry translateStoredEntry(io.sunlog.core.model.log.LogEntry stored) {
    return translateEntry(stored, null);
  }

  private LogEntry translateEntry(
      io.sunlog.core.model.log.LogEntry stored, @Nullable AppliedEntry applied) {
    LogEntry.Builder entry =
        LogEntry.newBuilder()
            .setIndex(stored.getIndex())
            .setTerm(stored.getTerm())
            .setLogTimeMs(stored.getLogTimeMillis());
    if (stored.getWallTimeMillis() != io.sunlog.core.model.log.LogEntry.NO_WALL_TIME) {
      entry.setWallTimeMs(stored.getWallTimeMillis());
    }
    switch (stored.decodePayload()) {
      case Payload.ClientCommand client -> setClientWrite(entry, client, applied);
      case Payload.ScheduledCommand scheduled -> {
        Command command = CommandCodec.decodeCommand(scheduled.command());
        if (command instanceof Command.ExpireHolds expire) {
          entry.setExpiry(formatExpiry(expire, applied));
        } else if (command instanceof Command.IndexOrders) {
          entry.setPadding(PaddingEntry.getDefaultInstance());
        } else {
          Command.SetOnSaleAsScheduled set = (Command.SetOnSaleAsScheduled) command;
          entry.setWrite(
              formatWrite(set, applied)
                  .setClientId(WriteIdentity.SCHEDULE_CLIENT_PREFIX + set.eventId())
                  .setSequence(set.dueMillis()));
        }
      }
      case Payload.NoOp noOp ->
          entry.setNoOp(NoOpEntry.newBuilder().setLeader(membership.getId(noOp.leader())));
      case Payload.Configuration configuration ->
          entry.setConfiguration(
              ConfigurationEntry.newBuilder()
                  .setReplicationQuorum(configuration.quorums().replicationQuorum())
                  .setReadQuorum(configuration.quorums().readQuorum()));
      case Payload.Handoff handoff ->
          entry.setHandoff(HandoffEntry.newBuilder().setTarget(membership.getId(handoff.target())));
      case Payload.Rejoin rejoin ->
          entry.setRejoin(RejoinEntry.newBuilder().addReplicas(membership.getId(rejoin.replica())));
      case Payload.RejoinAll rejoin ->
          entry.setRejoin(
              RejoinEntry.newBuilder()
                  .setLeader(membership.getId(rejoin.leader()))
                  .addAllReplicas(
                      membership.members().stream().map(Membership.Member::id).toList()));
      case Payload.GrantScopes grant ->
          entry.setGrant(
              GrantEntry.newBuilder()
                  .setHolder(membership.getId(grant.getHolder()))
                  .addAllWitnesses(
                      grant.witnesses().stream()
                          .map(start -> membership.getId(start.replica()))
                          .toList())
                  .setEventCount(grant.scopes().length));
      case Payload.MemoryBudget budget ->
          entry.setMemoryBudget(
              MemoryBudgetEntry.newBuilder()
                  .setInventoryBytes(budget.stateBytes())
                  .setInventoryDiskBytes(budget.diskBytes())
                  .setSessionBytes(budget.sessionBytes())
                  .setLimitingReplica(membership.getId(budget.replica())));
      case Payload.ClusterVersion version ->
          entry.setClusterVersion(
              ClusterVersionEntry.newBuilder()
                  .setProtocol(version.protocol())
                  .setInventory(version.stateMachine()));
      case Payload.ActivateGrant activate ->
          entry.setActivate(ActivateEntry.newBuilder().setGrantIndex(activate.grantIndex()));
      case Payload.RevokeGrant revoke ->
          entry.setRevoke(RevokeEntry.newBuilder().setGrantIndex(revoke.grantIndex()));
      case Payload.OperatorAction action ->
          entry.setOperatorAction(
              OperatorActionEntry.newBuilder()
                  .setAction(Responses.formatName(action.kind()))
                  .setTarget(
                      switch (action.kind()) {
                        case MOVE_LEADER, KEEP_LEADER, REFUSE_REQUEST ->
                            membership.getId(action.replica());
                        case ANNOUNCE_SALE, CANCEL_ANNOUNCEMENTS ->
                            membership.getRegion(action.replica());
                      }));
      case Payload.Retention(long firstIndex) ->
          entry.setPolicy(
              PolicyEntry.newBuilder()
                  .setSetting(RETENTION_SETTING)
                  .setValue(Long.toString(firstIndex)));
      case Payload.Padding _, Payload.StateCheck _ ->
          entry.setPadding(PaddingEntry.getDefaultInstance());
      case Payload.WindowSize(int size) ->
          entry.setPolicy(
              PolicyEntry.newBuilder().setSetting(WINDOW_SETTING).setValue(Integer.toString(size)));
      case Payload.Recovery(long lastKeptIndex, long movedCount, boolean renumbered) ->
          entry.setRecovery(
              RecoveryEntry.newBuilder()
                  .setLastKeptIndex(lastKeptIndex)
                  .setFormerIdCount(renumbered ? 0 : movedCount));
      case Payload.PolicyChange change ->
          entry.setPolicy(formatSettings(Map.of(change.setting(), change.value())));
      case Payload.InitialSettings initial -> entry.setPolicy(formatSettings(initial.values()));
      case Payload.OperatorChange change -> setOperatorChange(entry, change.command(), applied);
    }
    return entry.build();
  }

  private void setOperatorChange(
      LogEntry.Builder entry, OperatorCommand command, @Nullable AppliedEntry applied) {
    OperatorActionEntry.Builder action = OperatorActionEntry.newBuilder();
    ChangeResult result = applied == null ? null : ChangeResult.decodeResult(applied.result());
    if (result != null && !result.tookEffectAt(entry.getIndex())) {
      Enum<?> reason =
          result.index() == entry.getIndex() ? result.code() : AppliedEntry.Disposition.DUPLICATE;
      entry.setOperatorAction(
          action.setAction("refuse_request").setTarget(Responses.formatName(reason)));
      return;
    }
    switch (command) {
      case OperatorCommand.SetPolicy policy -> entry.setPolicy(formatSettings(policy.values()));
      case OperatorCommand.MoveLeader(int target) ->
          entry.setOperatorAction(
              action.setAction("move_leader").setTarget(membership.getId(target)));
      case OperatorCommand.AnnounceSale(int replica, _) ->
          entry.setOperatorAction(
              action.setAction("announce_sale").setTarget(membership.getRegion(replica)));
      case OperatorCommand.CancelAnnouncements(int replica) ->
          entry.setOperatorAction(
              action.setAction("cancel_announcements").setTarget(membership.getRegion(replica)));
    }
  }

  /**
   * It adds no field to the entry, as the {@code sunlog log} of 30b2e9ac fails on an unknown one.
   */
  private PolicyEntry.Builder formatSettings(Map<TuningPolicy.Setting, Integer> values) {
    StringJoiner keys = new StringJoiner(";");
    StringJoiner texts = new StringJoiner(";");
    values.forEach(
        (setting, value) -> {
          keys.add(setting.getKey());
          texts.add(policies.formatValue(setting, value));
        });
    return PolicyEntry.newBuilder().setSetting(keys.toString()).setValue(texts.toString());
  }

  private void setClientWrite(
      LogEntry.Builder entry, Payload.ClientCommand client, @Nullable AppliedEntry applied) {
    String clientId = clientIds.formatClientId(client.clientId());
    if (applied == null || applied.disposition() == AppliedEntry.Disposition.EXECUTED) {
      entry.setWrite(
          formatWrite(CommandCodec.decodeCommand(client.command()), applied)
              .setClientId(clientId)
              .setSequence(client.sequence()));
    } else {
      entry.setSkippedWrite(
          SkippedWriteEntry.newBuilder()
              .setClientId(clientId)
              .setSequence(client.sequence())
              .setReason(Responses.formatName(applied.disposition())));
    }
  }

  private static WriteEntry.Builder formatWrite(Command command, @Nullable AppliedEntry applied) {
    WriteEntry.Builder write =
        WriteEntry.newBuilder().setRequest(CommandFormatter.formatCommand(command));
    return applied == null
        ? write
        : write.setResult(
            ResultTranslator.formatResult(applied.entry().getIndex(), applied.result(), 0));
  }

  private static ExpiryEntry.Builder formatExpiry(
      Command.ExpireHolds expire, @Nullable AppliedEntry applied) {
    ExpiryEntry.Builder expiry =
        ExpiryEntry.newBuilder()
            .setEventId(expire.eventId())
            .addAllHoldIds(formatHoldIds(expire.holdIds()));
    if (applied == null) {
      return expiry;
    }
    Result result = ResultCodec.decodeResult(applied.result());
    if (result instanceof Result.Expired expired) {
      return expiry.addAllExpiredHoldIds(formatHoldIds(expired.holdIds()));
    }
    for (Result.Released hold : ((Result.ExpiredSeats) result).holds()) {
      expiry
          .addExpiredHoldIds(ReservationIds.HOLD.formatId(hold.holdId()))
          .addExpiredHolds(ResultTranslator.formatReleased(hold));
    }
    return expiry;
  }

  private static List<String> formatHoldIds(long[] ids) {
    return Arrays.stream(ids).mapToObj(ReservationIds.HOLD::formatId).toList();
  }

  /** Returns the page of a {@code log_compacted} response to a read from {@code fromIndex}. */
  public static LogPage.Builder createGapPage(
      long fromIndex, long nextIndex, IndexSet lostIndexes) {
    LogPage.Builder gap = LogPage.newBuilder().setNextIndex(nextIndex);
    for (IndexSet.Range lost : lostIndexes.ranges()) {
      if (lost.first() <= fromIndex && fromIndex <= lost.last()) {
        gap.setLostAfter(lost.first() - 1).setLostThrough(lost.last());
        break;
      }
      if (fromIndex < lost.first() && lost.first() < nextIndex) {
        gap.setNextLostIndex(lost.first());
        break;
      }
    }
    return gap;
  }
}
