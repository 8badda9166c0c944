/** Every use of the state machine. It depends on no component of the protocol. */
@NullMarked
package io.sunlog.core.execution.machine;

import org.jspecify.annotations.NullMarked;
