/** The TCP connections between replicas. */
@NullMarked
package io.sunlog.node.transport;

import org.jspecify.annotations.NullMarked;
