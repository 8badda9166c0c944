/** The commands that inspect and steer a running cluster. */
@NullMarked
package io.sunlog.cli.operations;

import org.jspecify.annotations.NullMarked;
