/** What all background transfers share: the choice of a source, and the rate controller. */
@NullMarked
package io.sunlog.core.transfer;

import org.jspecify.annotations.NullMarked;
