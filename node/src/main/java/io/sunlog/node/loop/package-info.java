/** The threads that run a replica, and the queues between them. */
@NullMarked
package io.sunlog.node.loop;

import org.jspecify.annotations.NullMarked;
