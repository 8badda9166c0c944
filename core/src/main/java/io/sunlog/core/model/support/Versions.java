package io.sunlog.core.model.support;

/** The versions of this release. docs/operations/upgrades.md has the rules for raising them. */
public final class Versions {
  /** The version of the handshake, the frames, the messages and the log entries. */
  public static final int PROTOCOL = 5;

  /** The oldest protocol version of a peer. */
  public static final int MIN_PROTOCOL = 4;

  /** The highest format version of a file in a data directory. */
  public static final int DATA_DIRECTORY_FORMAT = 5;

  public static final int BACKUP_FORMAT = 4;

  private Versions() {}

  /** Returns the version of the artifact, or "development" outside a jar. */
  public static String getSoftwareVersion() {
    String version = Versions.class.getPackage().getImplementationVersion();
    return version == null ? "development" : version;
  }
}
