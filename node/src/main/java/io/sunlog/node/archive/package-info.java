/** The two streams in which a replica sends its state and its change feed to an archive. */
@NullMarked
package io.sunlog.node.archive;

import org.jspecify.annotations.NullMarked;
