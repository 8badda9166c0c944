package io.sunlog.node;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the embedding API, together with all of {@code io.sunlog.statemachine}. On a type it covers
 * every public member. A marked member uses no type of {@code io.sunlog.core}; other public members
 * may change with the protocol.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.CONSTRUCTOR, ElementType.METHOD})
public @interface StableApi {}
