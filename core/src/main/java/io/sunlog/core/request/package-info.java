/** What callers ask of a replica, and its answers. */
@NullMarked
package io.sunlog.core.request;

import org.jspecify.annotations.NullMarked;
