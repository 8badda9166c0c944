/** The gRPC and HTTP front end of a replica. */
@NullMarked
package io.sunlog.server;

import org.jspecify.annotations.NullMarked;
