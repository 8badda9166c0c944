/**
 * Converts between the API's messages and the requests, outcomes and log entries of the core and
 * the inventory. It is pure: no network, threads or node runtime.
 */
@NullMarked
package io.sunlog.server.translation;

import org.jspecify.annotations.NullMarked;
