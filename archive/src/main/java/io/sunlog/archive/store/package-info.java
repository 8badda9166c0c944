/** The named objects of an archive, in a directory or in S3. */
@NullMarked
package io.sunlog.archive.store;

import org.jspecify.annotations.NullMarked;
