/** How a starting replica becomes a voter, and the way back from too many lost disks. */
@NullMarked
package io.sunlog.core.recovery;

import org.jspecify.annotations.NullMarked;
