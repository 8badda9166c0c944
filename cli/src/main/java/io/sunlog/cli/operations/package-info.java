/** The commands that inspect and administer a running cluster. */
@NullMarked
package io.sunlog.cli.operations;

import org.jspecify.annotations.NullMarked;
