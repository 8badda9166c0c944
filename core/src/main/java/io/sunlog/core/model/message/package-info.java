/** The messages between replicas. */
@NullMarked
package io.sunlog.core.model.message;

import org.jspecify.annotations.NullMarked;
