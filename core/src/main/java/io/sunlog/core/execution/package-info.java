/** The protocol thread's side of execution: queueing entries, queries and snapshots. */
@NullMarked
package io.sunlog.core.execution;

import org.jspecify.annotations.NullMarked;
