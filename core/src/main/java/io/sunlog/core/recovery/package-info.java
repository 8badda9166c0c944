/** Whether a disk belongs to this log and is current, and the recovery from lost disks. */
@NullMarked
package io.sunlog.core.recovery;

import org.jspecify.annotations.NullMarked;
