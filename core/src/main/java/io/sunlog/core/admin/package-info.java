/** The controller's plans, announced sales and the cluster version. */
@NullMarked
package io.sunlog.core.admin;

import org.jspecify.annotations.NullMarked;
