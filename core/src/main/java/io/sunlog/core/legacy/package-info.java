/** Decoders that only the data of earlier releases needs. */
@NullMarked
package io.sunlog.core.legacy;

import org.jspecify.annotations.NullMarked;
