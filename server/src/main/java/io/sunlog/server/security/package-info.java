/** TLS for clients, bearer tokens, and the role that each operation needs. */
@NullMarked
package io.sunlog.server.security;

import org.jspecify.annotations.NullMarked;
