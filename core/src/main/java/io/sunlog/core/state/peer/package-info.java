/** What heartbeats tell a replica of its peers. */
@NullMarked
package io.sunlog.core.state.peer;

import org.jspecify.annotations.NullMarked;
