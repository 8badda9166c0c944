package io.sunlog.server.security;

import io.sunlog.yaml.YamlValue;
import java.util.Arrays;

/**
 * The name and the permissions of a token.
 *
 * @param requestsPerSecond the limit at each replica, or {@link #UNLIMITED_RATE}
 */
public record TokenGrant(String name, Role role, int requestsPerSecond) {
  public static final int UNLIMITED_RATE = 0;
  public static final String ROLE_KEY = "role";
  public static final String RATE_KEY = "requests_per_second";

  /** A name is also a file name. */
  private static final String NAME_PATTERN = "[a-z][a-z0-9_-]{0,63}";

  /** Reads the role and the optional rate from the mapping {@code value}. */
  public static TokenGrant parseGrant(String name, YamlValue value) {
    if (!name.matches(NAME_PATTERN)) {
      throw value.createError("a token's name must match " + NAME_PATTERN);
    }
    YamlValue roleValue = value.getValue(ROLE_KEY);
    Role role =
        Arrays.stream(Role.values())
            .filter(candidate -> candidate.getName().equals(roleValue.asString()))
            .findFirst()
            .orElseThrow(() -> roleValue.createTypeError("read, feed, write or admin"));
    return new TokenGrant(
        name,
        role,
        value
            .findValue(RATE_KEY)
            .map(rate -> rate.asInt(1, Integer.MAX_VALUE))
            .orElse(UNLIMITED_RATE));
  }
}
