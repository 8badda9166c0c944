/** The boundary between the protocol and the controller. */
@NullMarked
package io.sunlog.core.tuning;

import org.jspecify.annotations.NullMarked;
