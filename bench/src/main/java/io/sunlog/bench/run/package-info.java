/** The stages of a benchmark run, from cluster start to history check. */
@NullMarked
package io.sunlog.bench.run;

import org.jspecify.annotations.NullMarked;
