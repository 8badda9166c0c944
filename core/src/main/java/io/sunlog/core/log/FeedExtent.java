package io.sunlog.core.log;

/**
 * Consecutive records in one feed segment of a source. The receiver stores them as one segment.
 *
 * @param createdMillis a time on the source's wall clock by which all earlier records were written
 * @param segmentIndex the first index of the source's segment
 * @param startOffset the offset of the first record in that segment
 */
public record FeedExtent(
    IndexSet.Range indexes,
    long createdMillis,
    long segmentIndex,
    long startOffset,
    long sizeBytes) {}
