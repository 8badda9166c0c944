/** The gRPC adapter. Its handlers run on the connections' event loops. */
@NullMarked
package io.sunlog.server.grpc;

import org.jspecify.annotations.NullMarked;
