/** The gRPC service definition. */
@NullMarked
package io.sunlog.api;

import org.jspecify.annotations.NullMarked;
