/**
 * The only code that uses the state machine and the sessions. It is deterministic, and runs on
 * whichever thread the host provides.
 */
@NullMarked
package io.sunlog.core.execution;

import org.jspecify.annotations.NullMarked;
