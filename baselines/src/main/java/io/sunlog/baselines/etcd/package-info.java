/** The nearest equivalent of the inventory on etcd. */
@NullMarked
package io.sunlog.baselines.etcd;

import org.jspecify.annotations.NullMarked;
