package io.sunlog.server;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.inventory.Limits;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.server.security.CorsOrigins;
import io.sunlog.server.translation.PolicyTranslator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code settings} of a configuration file. */
public record Settings(
    TuningPolicy policy,
    FeedRetention feedRetention,
    boolean strictRestart,
    CorsOrigins corsOrigins) {
  private static final String LOG_RETENTION = "log_retention";
  private static final String STRICT_RESTART = "strict_restart";
  private static final Settings DEFAULT =
      new Settings(TuningPolicy.AUTOMATIC, FeedRetention.DEFAULT, false, CorsOrigins.NONE);
  private static final Pattern QUANTITY =
      Pattern.compile("\\s*([1-9][0-9]{0,5})\\s*([A-Za-z]+|%)\\s*");
  private static final Map<String, Long> BYTES_PER_UNIT =
      Map.of("KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);
  private static final Map<String, Long> SECONDS_PER_UNIT =
      Map.of("s", 1L, "m", 60L, "h", 3600L, "d", 86_400L);

  /**
   * Parses {@code values} for a cluster of {@code replicas}.
   *
   * @throws IllegalArgumentException naming the key and value of an invalid setting
   */
  public static Settings parse(Map<String, String> values, List<Membership.Member> replicas) {
    Membership membership = new Membership(replicas);
    PolicyTranslator translator = new PolicyTranslator(membership);
    TuningPolicy policy = DEFAULT.policy();
    List<String> keys = new ArrayList<>();
    for (TuningPolicy.Setting setting : TuningPolicy.Setting.values()) {
      String key = setting.getKey();
      keys.add(key);
      String text = values.get(key);
      if (text != null) {
        policy = policy.withValue(setting, translator.parseValue(setting, text));
      }
    }
    policy.validateFor(membership);
    policy.validateLeaders(membership);
    String conflict = policy.describeReadStrategyConflict();
    if (!conflict.isEmpty() && values.containsKey(TuningPolicy.Setting.LEASES_ENABLED.getKey())) {
      throw new IllegalArgumentException(conflict);
    }
    keys.add(LOG_RETENTION);
    keys.add(STRICT_RESTART);
    keys.add(CorsOrigins.KEY);
    for (String key : values.keySet()) {
      if (!keys.contains(key)) {
        throw new IllegalArgumentException(
            "unknown setting "
                + Limits.quoteText(key)
                + "; the settings are "
                + String.join(", ", keys));
      }
    }
    String retention = values.get(LOG_RETENTION);
    return new Settings(
        policy,
        retention == null ? DEFAULT.feedRetention() : parseRetention(retention),
        parseStrictRestart(values.getOrDefault(STRICT_RESTART, "false")),
        CorsOrigins.parseOrigins(values.getOrDefault(CorsOrigins.KEY, "")));
  }

  private static boolean parseStrictRestart(String text) {
    if (!text.equals("true") && !text.equals("false")) {
      throw new IllegalArgumentException(
          STRICT_RESTART + " must be true or false, but is " + Limits.quoteText(text));
    }
    return text.equals("true");
  }

  private static FeedRetention parseRetention(String text) {
    Long bytes = null;
    Double volumeShare = null;
    Duration age = null;
    for (String part : text.split(",", -1)) {
      Matcher quantity = QUANTITY.matcher(part);
      String unit = quantity.matches() ? quantity.group(2) : "";
      if (bytes == null && BYTES_PER_UNIT.containsKey(unit)) {
        bytes = Long.parseLong(quantity.group(1)) * BYTES_PER_UNIT.get(unit);
      } else if (volumeShare == null
          && unit.equals("%")
          && Integer.parseInt(quantity.group(1)) <= 100) {
        volumeShare = Integer.parseInt(quantity.group(1)) / 100.0;
      } else if (age == null && SECONDS_PER_UNIT.containsKey(unit)) {
        age = parseAge(part);
      } else {
        throw new IllegalArgumentException(
            LOG_RETENTION
                + " must be a size (KiB, MiB, GiB, TiB), a share of the volume (1% to 100%), an"
                + " age (s, m, h, d) or several, as in 50%,7d, but is "
                + Limits.quoteText(text));
      }
    }
    return new FeedRetention(
        Objects.requireNonNullElse(bytes, Long.MAX_VALUE),
        Objects.requireNonNullElse(
            volumeShare, bytes == null ? FeedRetention.DEFAULT.volumeShare() : 1),
        Objects.requireNonNullElse(age, FeedRetention.DEFAULT.age()));
  }

  /** Parses a positive age such as {@code 30d}, or throws {@link IllegalArgumentException}. */
  public static Duration parseAge(String text) {
    Matcher quantity = QUANTITY.matcher(text);
    Long unitSeconds = quantity.matches() ? SECONDS_PER_UNIT.get(quantity.group(2)) : null;
    if (unitSeconds == null) {
      throw new IllegalArgumentException(
          Limits.quoteText(text) + " is not a number from 1 to 999999 with the unit s, m, h or d");
    }
    return Duration.ofSeconds(Long.parseLong(quantity.group(1)) * unitSeconds);
  }
}
