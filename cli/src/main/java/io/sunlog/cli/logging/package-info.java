/** The format and destination of the command's logs. */
@NullMarked
package io.sunlog.cli.logging;

import org.jspecify.annotations.NullMarked;
