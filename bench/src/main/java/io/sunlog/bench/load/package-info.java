/** The open-loop load generator. */
@NullMarked
package io.sunlog.bench.load;

import org.jspecify.annotations.NullMarked;
