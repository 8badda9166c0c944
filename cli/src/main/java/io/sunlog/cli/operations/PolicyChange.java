package io.sunlog.cli.operations;

import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;

/** A change of cluster-wide settings, with the keys and values of a configuration file. */
public record PolicyChange(SetPolicyRequest request) {
  public static final List<String> KEYS =
      Setting.CLUSTER_WIDE.stream().map(Setting::getKey).toList();

  /** Throws {@link IllegalArgumentException} for an unknown key or a value of the wrong type. */
  public static PolicyChange parseSettings(Map<String, String> settings) {
    SetPolicyRequest.Builder request = SetPolicyRequest.newBuilder();
    settings.forEach((key, value) -> setField(request, key, value));
    return new PolicyChange(request.build());
  }

  /** Returns the value that {@code key} has if a configuration file omits it. */
  public static String getDefaultValue(String key) {
    return key.equals(Setting.CONTROLLER_ENABLED.getKey()) ? "true" : "auto";
  }

  /** Submits the change, and waits until a new {@code min_replication_quorum} is in force. */
  public Result<?> executeChange(SunlogClient client, Duration timeout)
      throws InterruptedException, TimeoutException {
    Result<?> result = client.getAdmin().setPolicy(request).join();
    int minimum = request.getMinReplicationQuorum();
    if (minimum != 0 && result instanceof Result.Ok<?>) {
      StatusWaiter.waitForStatus(
          client,
          timeout,
          "a replication quorum of at least " + minimum,
          status -> status.getReplicationQuorum() >= minimum);
    }
    return result;
  }

  private static void setField(SetPolicyRequest.Builder request, String key, String value) {
    Setting setting =
        Setting.CLUSTER_WIDE.stream()
            .filter(candidate -> candidate.getKey().equals(key))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "KEY must be one of %s, but is '%s'"
                            .formatted(String.join(", ", KEYS), key)));
    switch (setting) {
      case CONTROLLER_ENABLED -> request.setPaused(!parseBoolean(key, value));
      case PINNED_LEADERS -> request.setLeader(value);
      case EXCLUDED_LEADERS -> request.setExcludedLeaders(value);
      case PINNED_REPLICATION_QUORUM -> request.setReplicationQuorum(parseQuorum(key, value));
      case MIN_REPLICATION_QUORUM -> request.setMinReplicationQuorum(parseQuorum(key, value));
      case PINNED_READ_STRATEGY -> request.setReadStrategy(value);
      case OBJECTIVE -> request.setObjective(value);
      case LEASES_ENABLED, REGIONAL_LEASES_ENABLED ->
          throw new IllegalStateException(key + " is not a cluster-wide setting");
    }
  }

  private static boolean parseBoolean(String key, String value) {
    if (!value.matches("true|false")) {
      throw new IllegalArgumentException(key + " must be true or false, but is '" + value + "'");
    }
    return Boolean.parseBoolean(value);
  }

  private static int parseQuorum(String key, String value) {
    if (!value.matches("|auto|[1-9][0-9]{0,8}")) {
      throw new IllegalArgumentException(
          key + " must be a positive integer or auto, but is '" + value + "'");
    }
    return value.matches("|auto") ? 0 : Integer.parseInt(value);
  }
}
