/** What a replica needs from the process, or the simulator, that runs it. */
@NullMarked
package io.sunlog.core.host;

import org.jspecify.annotations.NullMarked;
