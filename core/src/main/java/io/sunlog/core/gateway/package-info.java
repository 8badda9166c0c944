/** A client's point of contact: admitting, forwarding, proxying and resending requests. */
@NullMarked
package io.sunlog.core.gateway;

import org.jspecify.annotations.NullMarked;
