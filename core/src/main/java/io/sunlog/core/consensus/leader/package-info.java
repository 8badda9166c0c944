/** A leader's term: admitting proposals, changing quorums and stepping down. */
@NullMarked
package io.sunlog.core.consensus.leader;

import org.jspecify.annotations.NullMarked;
