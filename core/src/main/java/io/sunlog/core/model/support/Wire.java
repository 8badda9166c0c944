package io.sunlog.core.model.support;

import static java.lang.annotation.ElementType.RECORD_COMPONENT;
import static java.lang.annotation.RetentionPolicy.RUNTIME;

import java.lang.annotation.Retention;
import java.lang.annotation.Target;

/**
 * The encoding and the valid values of a message's record components, from which the host derives
 * its codec. A number without an annotation is non-negative. On an array or a list, an annotation
 * of numbers applies to each element.
 */
public final class Wire {
  /** Bounds indexes and offsets, so that the sum of two cannot overflow. */
  public static final long MAX_OFFSET = Long.MAX_VALUE / 2;

  private Wire() {}

  /** Any value, in 8 bytes, which suits random values and clock readings. */
  @Retention(RUNTIME)
  @Target(RECORD_COMPONENT)
  public @interface Fixed {}

  /** Any value, in few bytes if it is near 0. */
  @Retention(RUNTIME)
  @Target(RECORD_COMPONENT)
  public @interface Signed {}

  /** Inclusive bounds of a number. */
  @Retention(RUNTIME)
  @Target(RECORD_COMPONENT)
  public @interface Range {
    long min() default 0;

    long max() default MAX_OFFSET;
  }

  /** The index of a replica, or -1 if it is {@code optional}. */
  @Retention(RUNTIME)
  @Target(RECORD_COMPONENT)
  public @interface ReplicaIndex {
    boolean optional() default false;
  }

  /** A value of {@link ReplicaSets}. */
  @Retention(RUNTIME)
  @Target(RECORD_COMPONENT)
  public @interface ReplicaSet {}

  /** Inclusive bounds of the number of elements. */
  @Retention(RUNTIME)
  @Target(RECORD_COMPONENT)
  public @interface Size {
    int min() default 0;

    int max() default Integer.MAX_VALUE;
  }

  /** One element for each replica, or none if it is {@code optional}. */
  @Retention(RUNTIME)
  @Target(RECORD_COMPONENT)
  public @interface PerReplica {
    boolean optional() default false;
  }
}
