/** Terms, pre-votes and votes. */
@NullMarked
package io.sunlog.core.election;

import org.jspecify.annotations.NullMarked;
