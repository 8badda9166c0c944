/** Detecting a failed leader, campaigning and voting. */
@NullMarked
package io.sunlog.core.consensus.election;

import org.jspecify.annotations.NullMarked;
