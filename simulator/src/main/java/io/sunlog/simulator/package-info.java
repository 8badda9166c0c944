/** A seeded network, disks and clocks around the production code. */
@NullMarked
package io.sunlog.simulator;

import org.jspecify.annotations.NullMarked;
