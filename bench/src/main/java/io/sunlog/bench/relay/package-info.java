/** A TCP relay that adds wide-area delay to loopback connections and injects link faults. */
@NullMarked
package io.sunlog.bench.relay;

import org.jspecify.annotations.NullMarked;
