/** The binary encoding of the messages between replicas. */
@NullMarked
package io.sunlog.node.codec;

import org.jspecify.annotations.NullMarked;
