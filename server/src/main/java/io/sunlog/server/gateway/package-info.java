/** Serves the client API from the replicas, in a process without a vote or data. */
@NullMarked
package io.sunlog.server.gateway;

import org.jspecify.annotations.NullMarked;
