/** Copying the leader's log to the followers, and committing it. */
@NullMarked
package io.sunlog.core.replication;

import org.jspecify.annotations.NullMarked;
