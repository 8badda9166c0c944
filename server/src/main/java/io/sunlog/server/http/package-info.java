/** The HTTP/JSON adapter. JSON fields have the names of the protobuf fields. */
@NullMarked
package io.sunlog.server.http;

import org.jspecify.annotations.NullMarked;
