/** The API that a replicated application implements. */
@NullMarked
package io.sunlog.statemachine;

import org.jspecify.annotations.NullMarked;
