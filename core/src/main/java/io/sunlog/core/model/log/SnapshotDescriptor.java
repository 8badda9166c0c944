package io.sunlog.core.model.log;

/**
 * Names a snapshot.
 *
 * @param position the last entry that the snapshot covers
 * @param sizeBytes the size of the one file as which the whole snapshot is transferred
 */
public record SnapshotDescriptor(LogPosition position, long sizeBytes) {}
