package io.sunlog.core.tuning;

import java.util.List;

/**
 * The latest result of {@link Controller#exportState} that a replica has.
 *
 * @param exportNanos an estimate of that replica's clock at the export
 * @param pendingSales the sales in the applied log, which the controller gets only when they are
 *     due
 */
public record ExportedState(byte[] encoded, long exportNanos, List<PendingSale> pendingSales) {
  public static final ExportedState NONE = new ExportedState(new byte[0], 0, List.of());
}
