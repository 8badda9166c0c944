/** The Java client. */
@NullMarked
package io.sunlog.client;

import org.jspecify.annotations.NullMarked;
