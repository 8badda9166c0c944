/** At-most-once execution. */
@NullMarked
package io.sunlog.core.execution.session;

import org.jspecify.annotations.NullMarked;
