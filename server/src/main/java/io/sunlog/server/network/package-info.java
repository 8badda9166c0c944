/** The event loops and listening sockets that the gRPC and HTTP adapters share. */
@NullMarked
package io.sunlog.server.network;

import org.jspecify.annotations.NullMarked;
