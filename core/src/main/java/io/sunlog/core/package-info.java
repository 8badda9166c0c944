/** The protocol: single-threaded, deterministic and free of I/O. */
@NullMarked
package io.sunlog.core;

import org.jspecify.annotations.NullMarked;
