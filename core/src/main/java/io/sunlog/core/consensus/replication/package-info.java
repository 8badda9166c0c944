/** Sending, acknowledging and committing entries, and the handoff. */
@NullMarked
package io.sunlog.core.consensus.replication;

import org.jspecify.annotations.NullMarked;
