/** The sunlog command. */
@NullMarked
package io.sunlog.cli;

import org.jspecify.annotations.NullMarked;
