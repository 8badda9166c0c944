/** The boundary between the protocol and storage. */
@NullMarked
package io.sunlog.core.disk;

import org.jspecify.annotations.NullMarked;
