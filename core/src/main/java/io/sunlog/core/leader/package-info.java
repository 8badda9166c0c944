/** What a replica does while it leads. */
@NullMarked
package io.sunlog.core.leader;

import org.jspecify.annotations.NullMarked;
