/** A replica's certificate, private key and trusted authorities, and their reloading. */
@NullMarked
package io.sunlog.node.tls;

import org.jspecify.annotations.NullMarked;
