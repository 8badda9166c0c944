/** Keeps every replica's change feed complete, and reads its gaps through peers meanwhile. */
@NullMarked
package io.sunlog.core.feed;

import org.jspecify.annotations.NullMarked;
