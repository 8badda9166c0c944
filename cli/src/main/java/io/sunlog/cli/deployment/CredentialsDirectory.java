package io.sunlog.cli.deployment;

import io.sunlog.bench.cluster.CredentialPaths;
import io.sunlog.server.security.Role;
import io.sunlog.server.security.TokenFile;
import io.sunlog.server.security.TokenGrant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Writes a cluster's certificates and tokens. It keeps an existing authority and tokens. */
public final class CredentialsDirectory {
  static final int DEFAULT_CERTIFICATE_DAYS = 365;

  /** One token for each role, named after it. */
  static final List<TokenGrant> DEFAULT_TOKENS =
      Arrays.stream(Role.values())
          .map(role -> new TokenGrant(role.getName(), role, TokenGrant.UNLIMITED_RATE))
          .toList();

  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");

  /** Lets a secret scanner recognise a token. */
  private static final String TOKEN_PREFIX = "sunlog_";

  private static final int TOKEN_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final CredentialPaths paths;
  private final AuthorityStore authorities;
  private final Path issuedTokensFile;

  CredentialsDirectory(CredentialPaths paths) {
    this.paths = paths;
    Path authorityDirectory = paths.root().resolve("authority");
    authorities = new AuthorityStore(authorityDirectory);
    issuedTokensFile = authorityDirectory.resolve(CredentialPaths.TOKENS_FILE);
  }

  /** Writes the credentials of a cluster on loopback, with the default tokens. */
  public static void issueLocalCredentials(
      CredentialPaths paths, String clusterId, List<String> replicaIds, List<String> gatewayIds)
      throws IOException {
    try {
      new CredentialsDirectory(paths)
          .issueCredentials(
              clusterId,
              replicaIds.stream().collect(Collectors.toMap(Function.identity(), _ -> List.of())),
              gatewayIds.stream().collect(Collectors.toMap(Function.identity(), _ -> List.of())),
              DEFAULT_TOKENS,
              Duration.ofDays(DEFAULT_CERTIFICATE_DAYS));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create the certificates: " + e, e);
    }
  }

  AuthorityStore getAuthorities() {
    return authorities;
  }

  /**
   * Gives every replica and gateway a new key and certificate, creates the missing tokens of {@code
   * grants}, and revokes all others. Returns when the certificates expire.
   */
  Instant issueCredentials(
      String clusterId,
      Map<String, List<String>> hostsByReplica,
      Map<String, List<String>> hostsByGateway,
      List<TokenGrant> grants,
      Duration lifetime)
      throws IOException, GeneralSecurityException {
    KeyCertificate authority = authorities.loadAuthority(clusterId);
    String trustedCertificates = authorities.formatTrustedCertificates();
    PrivateFiles.writeFile(paths.getClientCaFile(), trustedCertificates);
    Set<String> allHosts = new LinkedHashSet<>(LOOPBACK_HOSTS);
    Map<String, List<String>> hostsById = new LinkedHashMap<>(hostsByReplica);
    hostsById.putAll(hostsByGateway);
    hostsById.values().forEach(allHosts::addAll);
    PrivateFiles.writeFile(
        paths.getBrowserCaFile(), authority.formatConstrainedCertificate(allHosts));
    String tokens = updateTokens(grants);
    Instant expiry = authority.getExpiry();
    for (Map.Entry<String, List<String>> replica : hostsById.entrySet()) {
      Set<String> hosts = new LinkedHashSet<>(replica.getValue());
      hosts.addAll(LOOPBACK_HOSTS);
      KeyCertificate issued = authority.issueReplicaCertificate(replica.getKey(), hosts, lifetime);
      Path directory =
          hostsByGateway.containsKey(replica.getKey())
              ? paths.getGatewayDirectory(replica.getKey())
              : paths.getReplicaDirectory(replica.getKey());
      PrivateFiles.writeFile(directory.resolve(CredentialPaths.CA_FILE), trustedCertificates);
      PrivateFiles.writeFile(directory.resolve(CredentialPaths.KEY_FILE), issued.formatKey());
      PrivateFiles.writeFile(
          directory.resolve(CredentialPaths.CERTIFICATE_FILE), issued.formatCertificate());
      PrivateFiles.writeFile(directory.resolve(CredentialPaths.TOKENS_FILE), tokens);
      expiry = issued.getExpiry();
    }
    return expiry;
  }

  /** Returns the content of the replicas' token file. A token stays valid if its file is moved. */
  private String updateTokens(List<TokenGrant> grants) throws IOException {
    Map<String, String> formerDigests = new HashMap<>();
    if (Files.exists(issuedTokensFile)) {
      TokenFile.readGrants(issuedTokensFile)
          .forEach((digest, grant) -> formerDigests.put(grant.name(), digest));
    }
    Map<String, TokenGrant> grantsByDigest = new LinkedHashMap<>();
    for (TokenGrant grant : grants) {
      String digest = formerDigests.remove(grant.name());
      grantsByDigest.put(digest == null ? createToken(grant.name()) : digest, grant);
    }
    String content = TokenFile.formatGrants(grantsByDigest);
    PrivateFiles.writeFile(issuedTokensFile, content);
    for (String removedName : formerDigests.keySet()) {
      Files.deleteIfExists(paths.getTokenFile(removedName));
    }
    return content;
  }

  /** Writes a new token, and returns its digest. */
  private String createToken(String name) throws IOException {
    byte[] secret = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(secret);
    String token = TOKEN_PREFIX + HexFormat.of().formatHex(secret);
    PrivateFiles.writeFile(paths.getTokenFile(name), token + "\n");
    return TokenFile.computeDigest(token);
  }
}
