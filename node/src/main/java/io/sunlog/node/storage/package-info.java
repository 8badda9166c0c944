/**
 * A replica's durable state: log, metadata, snapshots and change feed. See
 * docs/internals/storage.md.
 */
@NullMarked
package io.sunlog.node.storage;

import org.jspecify.annotations.NullMarked;
