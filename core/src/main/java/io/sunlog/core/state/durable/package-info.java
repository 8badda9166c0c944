/** The log, the term and the metadata, and their writes to disk. */
@NullMarked
package io.sunlog.core.state.durable;

import org.jspecify.annotations.NullMarked;
