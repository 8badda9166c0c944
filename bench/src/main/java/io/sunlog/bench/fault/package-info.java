/** Fault injection and the write outage that each fault causes. */
@NullMarked
package io.sunlog.bench.fault;

import org.jspecify.annotations.NullMarked;
