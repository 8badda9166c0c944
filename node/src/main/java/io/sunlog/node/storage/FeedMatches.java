package io.sunlog.node.storage;

import io.sunlog.core.model.log.AppliedEntry;
import java.util.List;

/**
 * The result of a read of the change feed by key.
 *
 * @param records each record with the key, from the requested index to before {@code nextIndex}
 * @param nextIndex the requested index, if this replica has no readable record there
 */
public record FeedMatches(List<AppliedEntry> records, long nextIndex) {}
