/** Callers' requests and their outcomes. */
@NullMarked
package io.sunlog.core.model.request;

import org.jspecify.annotations.NullMarked;
