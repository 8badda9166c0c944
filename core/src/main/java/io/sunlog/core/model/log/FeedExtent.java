package io.sunlog.core.model.log;

import io.sunlog.core.model.support.Wire;

/**
 * Consecutive records in one feed segment of a source. The receiver stores them as one segment.
 *
 * @param createdMillis a time on the source's wall clock by which all earlier records were written
 * @param segmentIndex the first index of the source's segment
 * @param startOffset the offset of the first record in that segment
 */
public record FeedExtent(
    IndexSet.Range indexes,
    @Wire.Signed long createdMillis,
    @Wire.Range(min = 1) long segmentIndex,
    @Wire.Range long startOffset,
    @Wire.Range(min = 1) long sizeBytes) {}
