/** The strict reader of configuration, topology and workload files. */
@NullMarked
package io.sunlog.yaml;

import org.jspecify.annotations.NullMarked;
