/** The embeddable replica: codec, storage, transport and event loop. */
@NullMarked
package io.sunlog.node;

import org.jspecify.annotations.NullMarked;
