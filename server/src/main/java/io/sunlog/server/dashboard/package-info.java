/** The dashboard's files, and the document that the page polls. */
@NullMarked
package io.sunlog.server.dashboard;

import org.jspecify.annotations.NullMarked;
