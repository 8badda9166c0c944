/** The budget that keeps the replicated state within every replica's heap. */
@NullMarked
package io.sunlog.core.memory;

import org.jspecify.annotations.NullMarked;
