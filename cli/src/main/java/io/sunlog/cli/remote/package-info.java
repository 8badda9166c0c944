/** What the commands that call a running cluster share. */
@NullMarked
package io.sunlog.cli.remote;

import org.jspecify.annotations.NullMarked;
