/** Log entries, their encoding, and a replica's view of its log. */
@NullMarked
package io.sunlog.core.log;

import org.jspecify.annotations.NullMarked;
