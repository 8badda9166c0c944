/** A seeded in-memory disk with crashes and other faults, under the production storage code. */
@NullMarked
package io.sunlog.simulator.disk;

import org.jspecify.annotations.NullMarked;
