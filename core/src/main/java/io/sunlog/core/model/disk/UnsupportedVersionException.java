package io.sunlog.core.model.disk;

import io.sunlog.core.model.log.Payload.ClusterVersion;
import java.io.IOException;

/** The cluster has enabled a version that this code does not implement. */
public final class UnsupportedVersionException extends IOException {
  private static final long serialVersionUID = 1;

  private UnsupportedVersionException(String message) {
    super(message);
  }

  /** Returns this refusal with the {@code path} of the file that has the version. */
  public UnsupportedVersionException withFile(String path) {
    return new UnsupportedVersionException(getMessage() + " for " + path);
  }

  /** Throws unless {@code supported} includes the version {@code enabled} of {@code source}. */
  public static void requireSupport(String source, ClusterVersion enabled, ClusterVersion supported)
      throws UnsupportedVersionException {
    if (!supported.includesVersion(enabled)) {
      throw new UnsupportedVersionException(
          "this release is too old: %s has the cluster version (%s), but it implements only (%s); no data was changed, so use a newer release"
              .formatted(source, enabled, supported));
    }
  }
}
