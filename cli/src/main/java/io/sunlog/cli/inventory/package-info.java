/** The event, seat, hold and order commands. */
@NullMarked
package io.sunlog.cli.inventory;

import org.jspecify.annotations.NullMarked;
