/** The division of a heap, and the use of its shares. */
@NullMarked
package io.sunlog.core.model.memory;

import org.jspecify.annotations.NullMarked;
