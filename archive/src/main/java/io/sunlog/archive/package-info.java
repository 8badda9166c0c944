/** The continuous archive and the point-in-time restore, which docs/archive.md describes. */
@NullMarked
package io.sunlog.archive;

import org.jspecify.annotations.NullMarked;
