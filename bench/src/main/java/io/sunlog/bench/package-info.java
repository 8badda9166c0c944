/** The local cluster, delay relay, load generator and reports. */
@NullMarked
package io.sunlog.bench;

import org.jspecify.annotations.NullMarked;
