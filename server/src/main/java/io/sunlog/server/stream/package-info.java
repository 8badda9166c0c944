/** The fan-out of seat streams and of the change feed, from one source to many clients. */
@NullMarked
package io.sunlog.server.stream;

import org.jspecify.annotations.NullMarked;
