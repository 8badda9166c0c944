/** The operator's policy, and the interface of the controller. Embedding programs import it. */
@NullMarked
package io.sunlog.core.tuning;

import org.jspecify.annotations.NullMarked;
