/** Background transfers of snapshots, committed entries and the change feed. */
@NullMarked
package io.sunlog.core.transfer;

import org.jspecify.annotations.NullMarked;
