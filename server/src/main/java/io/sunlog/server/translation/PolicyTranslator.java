package io.sunlog.server.translation;

import io.sunlog.api.v1.AnnounceSaleRequest;
import io.sunlog.api.v1.Policy;
import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.Objective;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.inventory.Limits;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Converts between the text of a tuning setting, in a file or a request, and the core's value. */
public final class PolicyTranslator {
  private static final String AUTO = "auto";

  private final Membership membership;

  public PolicyTranslator(Membership membership) {
    this.membership = membership;
  }

  /** Parses {@code text}, or throws {@link IllegalArgumentException} with the allowed values. */
  public int parseValue(Setting setting, String text) {
    if (setting != Setting.EXCLUDED_LEADERS) {
      return parseName(setting, text);
    }
    return Stream.of(text.split(",", -1))
        .mapToInt(name -> parseName(setting, name.strip()))
        .reduce(0, (first, second) -> first | second);
  }

  private int parseName(Setting setting, String text) {
    Map<String, Integer> values = listValues(setting);
    Integer value = values.get(text.isEmpty() ? AUTO : text);
    if (value == null) {
      throw new IllegalArgumentException(
          setting.getKey()
              + " must be one of "
              + String.join(", ", values.keySet())
              + ", but is "
              + Limits.quoteText(text));
    }
    return value;
  }

  /** Validates every field of {@code request}, and returns a change of those that are present. */
  public OperatorCommand.SetPolicy translateRequest(SetPolicyRequest request) {
    Map<Setting, String> texts = new LinkedHashMap<>();
    if (request.hasPaused()) {
      texts.put(Setting.CONTROLLER_ENABLED, String.valueOf(!request.getPaused()));
    }
    if (request.hasLeader()) {
      texts.put(Setting.PINNED_LEADERS, request.getLeader());
    }
    if (request.hasExcludedLeaders()) {
      texts.put(Setting.EXCLUDED_LEADERS, request.getExcludedLeaders());
    }
    if (request.hasReplicationQuorum()) {
      int quorum = request.getReplicationQuorum();
      texts.put(Setting.PINNED_REPLICATION_QUORUM, quorum == 0 ? AUTO : String.valueOf(quorum));
    }
    if (request.hasMinReplicationQuorum()) {
      int quorum = request.getMinReplicationQuorum();
      texts.put(Setting.MIN_REPLICATION_QUORUM, quorum == 0 ? AUTO : String.valueOf(quorum));
    }
    if (request.hasReadStrategy()) {
      texts.put(Setting.PINNED_READ_STRATEGY, request.getReadStrategy());
    }
    if (request.hasObjective()) {
      texts.put(Setting.OBJECTIVE, request.getObjective());
    }
    if (texts.isEmpty()) {
      throw new IllegalArgumentException(
          "at least one of paused, leader, excluded_leaders, replication_quorum,"
              + " min_replication_quorum, read_strategy and objective is required");
    }
    Map<Setting, Integer> values = new LinkedHashMap<>();
    texts.forEach((setting, text) -> values.put(setting, parseValue(setting, text)));
    return new OperatorCommand.SetPolicy(values);
  }

  /** Throws {@link IllegalArgumentException} if a field of {@code request} is invalid. */
  public OperatorCommand translateAnnouncement(AnnounceSaleRequest request, Instant now) {
    List<String> regions = membership.members().stream().map(Membership.Member::region).toList();
    int replica = regions.indexOf(request.getRegion());
    if (replica < 0) {
      throw new IllegalArgumentException(
          "region must be one of "
              + String.join(", ", new LinkedHashSet<>(regions))
              + ", but is "
              + Limits.quoteText(request.getRegion()));
    }
    if (Stream.of(request.hasOpensAtMs(), request.hasDelayMs(), request.getCancel())
            .filter(given -> given)
            .count()
        != 1) {
      throw new IllegalArgumentException(
          "exactly one of opens_at_ms, delay_ms and cancel is required");
    }
    if (request.getCancel()) {
      return new OperatorCommand.CancelAnnouncements(replica);
    }
    long delay = request.getDelayMs();
    if (delay < 0 || delay > Controller.MAX_SALE_DELAY_MILLIS) {
      throw new IllegalArgumentException(
          "delay_ms must be from 0 to "
              + Controller.MAX_SALE_DELAY_MILLIS
              + " (30 days), but is "
              + delay);
    }
    return new OperatorCommand.AnnounceSale(
        replica, request.hasOpensAtMs() ? request.getOpensAtMs() : now.toEpochMilli() + delay);
  }

  String formatValue(Setting setting, int value) {
    if (setting == Setting.EXCLUDED_LEADERS && value != TuningPolicy.UNPINNED) {
      return formatReplicas(value);
    }
    return listValues(setting).entrySet().stream()
        .filter(entry -> entry.getValue() == value)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(String.valueOf(value));
  }

  public Policy formatPolicy(TuningPolicy policy) {
    return Policy.newBuilder()
        .setPaused(!policy.controllerEnabled())
        .setPinnedLeader(formatPin(policy, Setting.PINNED_LEADERS))
        .setExcludedLeaders(formatPin(policy, Setting.EXCLUDED_LEADERS))
        .setPinnedReplicationQuorum(policy.pinnedReplicationQuorum())
        .setMinReplicationQuorum(policy.minReplicationQuorum())
        .setPinnedReadStrategy(formatPin(policy, Setting.PINNED_READ_STRATEGY))
        .setObjective(Responses.formatName(policy.objective()))
        .build();
  }

  /** Names the region instead of its replicas if {@code replicas} has them all. */
  private String formatReplicas(int replicas) {
    return IntStream.range(0, membership.getReplicaCount())
        .filter(replica -> ReplicaSets.contains(replicas, replica))
        .mapToObj(membership.members()::get)
        .map(
            member ->
                (membership.findReplicas(member.region()) & ~replicas) == 0
                    ? member.region()
                    : member.id())
        .distinct()
        .collect(Collectors.joining(","));
  }

  private String formatPin(TuningPolicy policy, Setting setting) {
    int value = policy.getValue(setting);
    return value == TuningPolicy.UNPINNED ? "" : formatValue(setting, value);
  }

  private Map<String, Integer> listValues(Setting setting) {
    Map<String, Integer> values = new LinkedHashMap<>();
    values.put(AUTO, TuningPolicy.UNPINNED);
    switch (setting) {
      case LEASES_ENABLED -> {
        values.remove(AUTO);
        values.put("true", LeaseMode.WITH_CLOCK_TOKEN.getCode());
        values.put("false", LeaseMode.NEVER.getCode());
        values.put("always", LeaseMode.ALWAYS.getCode());
      }
      case CONTROLLER_ENABLED, REGIONAL_LEASES_ENABLED -> {
        values.remove(AUTO);
        values.put("true", 1);
        values.put("false", 0);
      }
      case PINNED_LEADERS, EXCLUDED_LEADERS ->
          Stream.concat(
                  membership.members().stream().map(Membership.Member::id),
                  membership.members().stream().map(Membership.Member::region))
              .forEach(name -> values.put(name, membership.findReplicas(name)));
      case PINNED_REPLICATION_QUORUM, MIN_REPLICATION_QUORUM ->
          IntStream.rangeClosed(
                  membership.getMinReplicationQuorum(), membership.getMaxReplicationQuorum())
              .forEach(quorum -> values.put(String.valueOf(quorum), quorum));
      case OBJECTIVE ->
          Stream.of(Objective.values())
              .forEach(
                  objective -> values.put(Responses.formatName(objective), objective.getCode()));
      case PINNED_READ_STRATEGY ->
          Stream.of(ReadStrategy.LEADER, ReadStrategy.LEASE, ReadStrategy.QUORUM)
              .forEach(
                  strategy ->
                      values.put(
                          Responses.formatName(strategy),
                          TuningPolicy.encodeReadStrategy(strategy)));
    }
    return values;
  }
}
