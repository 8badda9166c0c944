package io.sunlog.server.security;

import com.google.common.hash.Hashing;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The format of a replica's token file. It holds digests only: a token has 256 random bits, so one
 * SHA-256 without a salt cannot be reversed.
 */
public final class TokenFile {
  private static final int VERSION = 1;
  private static final String DIGEST_KEY = "sha256";

  private TokenFile() {}

  public static String computeDigest(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
  }

  /** Returns the content of a file with {@code grantsByDigest}. */
  public static String formatGrants(Map<String, TokenGrant> grantsByDigest) {
    StringBuilder text = new StringBuilder("version: " + VERSION + "\ntokens:\n");
    grantsByDigest.forEach(
        (digest, grant) -> {
          text.append("  %s:\n".formatted(grant.name()));
          text.append("    %s: %s\n".formatted(TokenGrant.ROLE_KEY, grant.role().getName()));
          if (grant.requestsPerSecond() != TokenGrant.UNLIMITED_RATE) {
            text.append("    %s: %s\n".formatted(TokenGrant.RATE_KEY, grant.requestsPerSecond()));
          }
          text.append("    %s: \"%s\"\n".formatted(DIGEST_KEY, digest));
        });
    return text.toString();
  }

  /** Returns the grants by digest. */
  public static Map<String, TokenGrant> readGrants(Path file) throws IOException {
    YamlValue root = YamlValue.readSecrets(file).allowKeys("version", "tokens");
    root.getValue("version").asInt(VERSION, VERSION);
    Map<String, TokenGrant> grants = new HashMap<>();
    root.getValue("tokens")
        .asMap()
        .forEach(
            (name, value) -> {
              value.allowKeys(TokenGrant.ROLE_KEY, TokenGrant.RATE_KEY, DIGEST_KEY);
              YamlValue digest = value.getValue(DIGEST_KEY);
              if (!digest.asString().matches("[0-9a-f]{64}")) {
                throw digest.createTypeError("the token's SHA-256, as 64 lowercase hex digits");
              }
              TokenGrant other = grants.put(digest.asString(), TokenGrant.parseGrant(name, value));
              if (other != null) {
                throw digest.createError("this is also the digest of " + other.name());
              }
            });
    return grants;
  }
}
