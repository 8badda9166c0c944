/** Counters of a replica's infrequent events. */
@NullMarked
package io.sunlog.node.metrics;

import org.jspecify.annotations.NullMarked;
