package io.sunlog.core.model.disk;

import io.sunlog.core.model.log.LogPosition;

/**
 * What a disk held before it lost the end of its log, according to the mark outside its volume.
 *
 * @param metadata its last {@link DiskRequest.Write#metadata}
 * @param lastPosition its last durable entry
 */
public record LostState(byte[] metadata, LogPosition lastPosition) {}
