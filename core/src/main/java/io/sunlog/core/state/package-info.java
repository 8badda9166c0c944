/** The state that the components share, and the status that the host reads. */
@NullMarked
package io.sunlog.core.state;

import org.jspecify.annotations.NullMarked;
