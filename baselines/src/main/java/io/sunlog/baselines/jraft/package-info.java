/** The inventory on SOFAJRaft. */
@NullMarked
package io.sunlog.baselines.jraft;

import org.jspecify.annotations.NullMarked;
