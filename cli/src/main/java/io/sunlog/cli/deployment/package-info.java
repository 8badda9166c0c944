/** {@code sunlog init}: the configuration, certificates and tokens of a deployment. */
@NullMarked
package io.sunlog.cli.deployment;

import org.jspecify.annotations.NullMarked;
