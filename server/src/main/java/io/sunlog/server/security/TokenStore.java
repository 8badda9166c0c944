package io.sunlog.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tokens that a replica accepts at present. It is thread-safe. */
public final class TokenStore {
  private final Path file;
  private volatile Map<String, Caller> callersByDigest = Map.of();

  /** Reads a {@link TokenFile}. */
  public TokenStore(Path file) throws IOException {
    this.file = file;
    reloadFile();
  }

  public Path getFile() {
    return file;
  }

  /** Reads the file again, and returns whether it changed. After a failure, the old tokens stay. */
  public synchronized boolean reloadFile() throws IOException {
    Map<String, Caller> former = callersByDigest;
    Map<String, Caller> current = new HashMap<>();
    TokenFile.readGrants(file)
        .forEach(
            (digest, grant) -> {
              Caller caller = former.get(digest);
              boolean unchanged = caller != null && caller.getGrant().equals(grant);
              current.put(digest, unchanged ? caller : new Caller(grant));
            });
    callersByDigest = Map.copyOf(current);
    former.forEach(
        (digest, caller) -> {
          if (!caller.equals(current.get(digest))) {
            caller.revoke();
          }
        });
    return !current.equals(former);
  }

  /** The look-up is by digest, so its duration says nothing about a valid token's characters. */
  @Nullable Caller findCaller(String token) {
    return callersByDigest.get(TokenFile.computeDigest(token));
  }
}
