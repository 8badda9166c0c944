/** The replica set and the sizes of its quorums. */
@NullMarked
package io.sunlog.core.model.quorum;

import org.jspecify.annotations.NullMarked;
