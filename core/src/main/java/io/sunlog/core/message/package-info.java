/** The messages between replicas. */
@NullMarked
package io.sunlog.core.message;

import org.jspecify.annotations.NullMarked;
