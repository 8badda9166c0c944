/** A cluster of replica processes on one machine, with fault injection. */
@NullMarked
package io.sunlog.bench.cluster;

import org.jspecify.annotations.NullMarked;
