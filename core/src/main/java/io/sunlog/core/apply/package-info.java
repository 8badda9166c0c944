/** The state that committed entries build. */
@NullMarked
package io.sunlog.core.apply;

import org.jspecify.annotations.NullMarked;
