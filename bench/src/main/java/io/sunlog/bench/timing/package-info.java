/** The scheduling of the threads whose lateness is measured. */
@NullMarked
package io.sunlog.bench.timing;

import org.jspecify.annotations.NullMarked;
