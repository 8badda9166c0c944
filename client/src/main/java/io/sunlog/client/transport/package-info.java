/** The wire transports of the client. Not part of its public API. */
@NullMarked
package io.sunlog.client.transport;

import org.jspecify.annotations.NullMarked;
