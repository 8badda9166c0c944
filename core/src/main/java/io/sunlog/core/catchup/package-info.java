/** How a follower that is far behind fetches a snapshot and committed entries from a peer. */
@NullMarked
package io.sunlog.core.catchup;

import org.jspecify.annotations.NullMarked;
