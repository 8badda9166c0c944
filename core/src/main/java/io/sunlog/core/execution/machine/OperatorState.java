package io.sunlog.core.execution.machine;

import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.ChangeResult.Code;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.OperatorCodec;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide settings, the announcements and the pending leader move that the applied log
 * determines. An instance never changes once a method has returned it.
 */
public final class OperatorState {
  static final OperatorState EMPTY = new OperatorState();

  /** Covers the difference between the wall clocks of the operator and the leader. */
  private static final long OPENING_SLACK_MILLIS = 24 * 3600 * 1000;

  /** A subject is what two changes conflict over: a setting's code, or these plus a replica. */
  private static final int ANNOUNCEMENT_SUBJECTS = 64;

  private static final int CANCELLATION_SUBJECTS =
      ANNOUNCEMENT_SUBJECTS + Membership.MAX_REPLICA_COUNT;

  /** A leader move that was logged at {@code logTimeMillis}, and whose target has not led since. */
  public record PendingMove(int target, long logTimeMillis) {}

  private final Map<Setting, Integer> settings = new EnumMap<>(Setting.class);

  /** The pins of protocols 1 to 3, until the log has the settings. */
  private final Map<Setting, Payload.PolicyChange> legacyPins = new EnumMap<>(Setting.class);

  private final Map<Integer, Long> revisionsBySubject = new TreeMap<>();
  private long revision;
  private SaleSchedule sales = SaleSchedule.EMPTY;
  private int leader = Membership.NO_REPLICA;
  private @Nullable PendingMove pendingMove;

  private OperatorState() {}

  /** Returns the number of operators' changes that took effect, the initial settings included. */
  public long getRevision() {
    return revision;
  }

  public Map<Setting, Integer> getSettings() {
    return Collections.unmodifiableMap(settings);
  }

  public SaleSchedule getSales() {
    return sales;
  }

  public @Nullable PendingMove getPendingMove() {
    return pendingMove;
  }

  /** Returns whether the log has a value for each cluster-wide setting. */
  public boolean isSeeded() {
    return settings.size() == Setting.CLUSTER_WIDE.size();
  }

  /** Returns the policy of a replica whose file has {@code configured}. */
  public TuningPolicy overridePolicy(TuningPolicy configured) {
    TuningPolicy policy = configured;
    for (Payload.PolicyChange pin : legacyPins.values()) {
      if (pin.configuredValues().contains(configured.getValue(pin.setting()))) {
        policy = policy.withValue(pin.setting(), pin.value());
      }
    }
    return policy.withValues(settings);
  }

  /** Applies a protocol entry that is not a {@link Payload.OperatorChange}. */
  OperatorState observeEntry(Payload payload) {
    OperatorState next = copyState();
    switch (payload) {
      case Payload.NoOp(int newLeader) -> next.setLeader(newLeader);
      case Payload.RejoinAll all -> next.setLeader(all.leader());
      case Payload.InitialSettings(Map<Setting, Integer> values) -> {
        values.forEach(next.settings::putIfAbsent);
        next.legacyPins.clear();
        next.revision++;
      }
      case Payload.PolicyChange pin -> next.legacyPins.put(pin.setting(), pin);
      case Payload.OperatorAction(var kind, int replica, Long openingMillis) -> {
        if (kind == Payload.OperatorAction.Kind.CANCEL_ANNOUNCEMENTS) {
          next.sales = sales.cancelSales(replica);
        } else if (openingMillis != null) {
          next.sales = sales.addSale(new SaleSchedule.Sale(replica, openingMillis));
        }
      }
      default -> {
        return this;
      }
    }
    return next;
  }

  OperatorState observeEntries(List<Payload> payloads) {
    OperatorState next = this;
    for (Payload payload : payloads) {
      next = next.observeEntry(payload);
    }
    return next;
  }

  /** Decides {@code change}, the payload of {@code entry}, which has its wall time. */
  ChangeResult validateChange(Payload.OperatorChange change, LogEntry entry) {
    long index = entry.getIndex();
    long expectedRevision = change.expectedRevision();
    if (expectedRevision != Payload.OperatorChange.ANY_REVISION) {
      long conflictRevision =
          listSubjects(change.command(), /* opposed= */ true).stream()
              .mapToLong(subject -> revisionsBySubject.getOrDefault(subject, 0L))
              .max()
              .orElseThrow();
      if (conflictRevision > expectedRevision || expectedRevision > revision) {
        return new ChangeResult(
            Code.REVISION_MISMATCH,
            index,
            expectedRevision > revision ? revision : conflictRevision);
      }
    }
    ChangeResult result = validateCommand(change.command(), index, entry.getWallTimeMillis());
    return result.code() == Code.APPLIED && !change.objection().isEmpty()
        ? new ChangeResult(Code.LEADER_OBJECTED, index, 0, change.objection())
        : result;
  }

  /** Applies {@code command} of {@code entry}, which {@link #validateChange} has accepted. */
  OperatorState applyCommand(OperatorCommand command, LogEntry entry) {
    OperatorState next = copyState();
    next.revision++;
    listSubjects(command, /* opposed= */ false)
        .forEach(subject -> next.revisionsBySubject.put(subject, next.revision));
    switch (command) {
      case OperatorCommand.SetPolicy(Map<Setting, Integer> values) -> {
        next.settings.putAll(values);
        if (pendingMove != null && next.validateTarget(pendingMove.target()) != Code.APPLIED) {
          next.pendingMove = null;
        }
      }
      case OperatorCommand.MoveLeader(int target) ->
          next.pendingMove =
              target == leader ? null : new PendingMove(target, entry.getLogTimeMillis());
      case OperatorCommand.AnnounceSale(int replica, long openingMillis) ->
          next.sales = sales.addSale(new SaleSchedule.Sale(replica, openingMillis));
      case OperatorCommand.CancelAnnouncements(int replica) ->
          next.sales = sales.cancelSales(replica);
    }
    return next;
  }

  private ChangeResult validateCommand(OperatorCommand command, long index, long wallTimeMillis) {
    return switch (command) {
      case OperatorCommand.SetPolicy(Map<Setting, Integer> values) ->
          validateSettings(values, index);
      case OperatorCommand.MoveLeader(int target) ->
          new ChangeResult(validateTarget(target), index, 0);
      case OperatorCommand.AnnounceSale(int replica, long openingMillis) -> {
        long maxDistanceMillis = Controller.MAX_SALE_DELAY_MILLIS + OPENING_SLACK_MILLIS;
        if (openingMillis > wallTimeMillis + maxDistanceMillis
            || openingMillis < wallTimeMillis - maxDistanceMillis) {
          yield new ChangeResult(Code.OPENING_OUT_OF_RANGE, index, wallTimeMillis);
        }
        var sale = new SaleSchedule.Sale(replica, openingMillis);
        yield new ChangeResult(
            sales.hasCapacityFor(sale, wallTimeMillis) ? Code.APPLIED : Code.TOO_MANY_SALES,
            index,
            0);
      }
      case OperatorCommand.CancelAnnouncements _ -> new ChangeResult(Code.APPLIED, index, 0);
    };
  }

  /** Checks only the rules that involve {@code values}, as an earlier release allowed conflicts. */
  private ChangeResult validateSettings(Map<Setting, Integer> values, long index) {
    TuningPolicy next = TuningPolicy.AUTOMATIC.withValues(settings).withValues(values);
    int quorum = next.pinnedReplicationQuorum();
    if (quorum != TuningPolicy.UNPINNED && quorum < next.minReplicationQuorum()) {
      if (values.containsKey(Setting.PINNED_REPLICATION_QUORUM)) {
        return new ChangeResult(Code.QUORUM_BELOW_MINIMUM, index, next.minReplicationQuorum());
      } else if (values.containsKey(Setting.MIN_REPLICATION_QUORUM)) {
        return new ChangeResult(Code.MINIMUM_ABOVE_QUORUM, index, quorum);
      }
    }
    boolean concernsLeaders =
        values.containsKey(Setting.PINNED_LEADERS) || values.containsKey(Setting.EXCLUDED_LEADERS);
    return new ChangeResult(
        concernsLeaders && next.excludesPinnedLeaders()
            ? Code.PINNED_LEADERS_EXCLUDED
            : Code.APPLIED,
        index,
        0);
  }

  private Code validateTarget(int target) {
    TuningPolicy policy = TuningPolicy.AUTOMATIC.withValues(settings);
    if (policy.excludesLeader(target)) {
      return Code.TARGET_EXCLUDED;
    }
    return target == leader
            || policy.pinnedLeaders() == TuningPolicy.UNPINNED
            || ReplicaSets.contains(policy.pinnedLeaders(), target)
        ? Code.APPLIED
        : Code.TARGET_NOT_PINNED;
  }

  /** Returns the subjects of {@code command}, or if {@code opposed} of those that it can undo. */
  private static List<Integer> listSubjects(OperatorCommand command, boolean opposed) {
    return switch (command) {
      case OperatorCommand.SetPolicy(Map<Setting, Integer> values) ->
          values.keySet().stream().map(setting -> (int) setting.getCode()).toList();
      case OperatorCommand.MoveLeader _ -> List.of((int) Setting.PINNED_LEADERS.getCode());
      case OperatorCommand.AnnounceSale sale ->
          List.of((opposed ? CANCELLATION_SUBJECTS : ANNOUNCEMENT_SUBJECTS) + sale.replica());
      case OperatorCommand.CancelAnnouncements(int replica) ->
          List.of((opposed ? ANNOUNCEMENT_SUBJECTS : CANCELLATION_SUBJECTS) + replica);
    };
  }

  private void setLeader(int newLeader) {
    leader = newLeader;
    if (pendingMove != null && pendingMove.target() == newLeader) {
      pendingMove = null;
    }
  }

  private OperatorState copyState() {
    OperatorState copy = new OperatorState();
    copy.settings.putAll(settings);
    copy.legacyPins.putAll(legacyPins);
    copy.revisionsBySubject.putAll(revisionsBySubject);
    copy.revision = revision;
    copy.sales = sales;
    copy.leader = leader;
    copy.pendingMove = pendingMove;
    return copy;
  }

  void writeState(DataOutput output) throws IOException {
    byte[] encodedSettings = OperatorCodec.encodeSettings(settings);
    output.writeByte(encodedSettings.length);
    output.write(encodedSettings);
    output.writeByte(legacyPins.size());
    for (Payload.PolicyChange pin : legacyPins.values()) {
      output.writeByte(pin.setting().getCode());
      output.writeInt(pin.value());
      output.writeByte(pin.configuredValues().size());
      for (int configuredValue : pin.configuredValues()) {
        output.writeInt(configuredValue);
      }
    }
    output.writeByte(revisionsBySubject.size());
    for (Map.Entry<Integer, Long> subject : revisionsBySubject.entrySet()) {
      output.writeByte(subject.getKey());
      output.writeLong(subject.getValue());
    }
    output.writeLong(revision);
    output.writeByte(sales.sales().size());
    for (SaleSchedule.Sale sale : sales.sales()) {
      output.writeByte(sale.replica());
      output.writeLong(sale.openingMillis());
    }
    output.writeByte(leader);
    output.writeBoolean(pendingMove != null);
    if (pendingMove != null) {
      output.writeByte(pendingMove.target());
      output.writeLong(pendingMove.logTimeMillis());
    }
  }

  static OperatorState readState(DataInputStream input) throws IOException {
    OperatorState state = new OperatorState();
    try {
      state.settings.putAll(
          OperatorCodec.decodeSettings(input.readNBytes(input.readUnsignedByte())));
      for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
        Payload.PolicyChange pin = readPin(input);
        state.legacyPins.put(pin.setting(), pin);
      }
    } catch (IllegalArgumentException malformed) {
      throw new IOException(
          "the snapshot's settings are malformed: " + malformed.getMessage(), malformed);
    }
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      state.revisionsBySubject.put(input.readUnsignedByte(), input.readLong());
    }
    state.revision = input.readLong();
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      state.sales = state.sales.addSale(new SaleSchedule.Sale(input.readByte(), input.readLong()));
    }
    state.leader = input.readByte();
    state.pendingMove =
        input.readBoolean() ? new PendingMove(input.readByte(), input.readLong()) : null;
    return state;
  }

  private static Payload.PolicyChange readPin(DataInputStream input) throws IOException {
    Setting setting = Setting.fromCode(input.readByte());
    int value = input.readInt();
    List<Integer> configuredValues = new ArrayList<>();
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      configuredValues.add(input.readInt());
    }
    return new Payload.PolicyChange(setting, value, List.copyOf(configuredValues));
  }
}
