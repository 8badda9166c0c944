/** The one implementation of the API, which the gRPC and HTTP adapters share. */
@NullMarked
package io.sunlog.server.service;

import org.jspecify.annotations.NullMarked;
