/** The requests to storage, and its events. */
@NullMarked
package io.sunlog.core.model.disk;

import org.jspecify.annotations.NullMarked;
