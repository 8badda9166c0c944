/**
 * The continuous archive and the point-in-time restore, which docs/operations/archive.md describes.
 */
@NullMarked
package io.sunlog.archive;

import org.jspecify.annotations.NullMarked;
