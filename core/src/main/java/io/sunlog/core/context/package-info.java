/** What every part of a replica shares: its identity, the time and its outputs. */
@NullMarked
package io.sunlog.core.context;

import org.jspecify.annotations.NullMarked;
