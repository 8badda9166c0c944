/** Log entries, their positions and their encoding. */
@NullMarked
package io.sunlog.core.model.log;

import org.jspecify.annotations.NullMarked;
