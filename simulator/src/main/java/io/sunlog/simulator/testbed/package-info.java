/** Scores the controller on generated topologies and demand, against a model of the protocol. */
@NullMarked
package io.sunlog.simulator.testbed;

import org.jspecify.annotations.NullMarked;
