/** The backup file, and its restoration into a data directory. */
@NullMarked
package io.sunlog.node.backup;

import org.jspecify.annotations.NullMarked;
