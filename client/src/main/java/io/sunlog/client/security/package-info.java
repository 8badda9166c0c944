/** The credentials with which a client calls a secured cluster. */
@NullMarked
package io.sunlog.client.security;

import org.jspecify.annotations.NullMarked;
