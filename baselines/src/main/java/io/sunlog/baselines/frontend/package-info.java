/** The part of sunlog's API that the benchmark uses, in front of another system. */
@NullMarked
package io.sunlog.baselines.frontend;

import org.jspecify.annotations.NullMarked;
