/** Snapshots: taking them, compacting the log behind them, and transferring them. */
@NullMarked
package io.sunlog.core.snapshot;

import org.jspecify.annotations.NullMarked;
