/** Decoders of the formats that only earlier releases wrote. */
@NullMarked
package io.sunlog.core.legacy;

import org.jspecify.annotations.NullMarked;
