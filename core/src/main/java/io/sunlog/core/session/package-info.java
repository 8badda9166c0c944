/** At-most-once execution of client commands. */
@NullMarked
package io.sunlog.core.session;

import org.jspecify.annotations.NullMarked;
