package io.sunlog.core.disk;

import io.sunlog.core.log.LogPosition;

/**
 * Names a snapshot file.
 *
 * @param position the last entry that the snapshot covers
 * @param sizeBytes the size of the whole file, as it is transferred
 */
public record SnapshotDescriptor(LogPosition position, long sizeBytes) {}
