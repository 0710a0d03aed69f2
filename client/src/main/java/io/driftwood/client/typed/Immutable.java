package io.driftwood.client.typed;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * No field of this record's objects can be set. In return they are read more quickly, and a transaction never conflicts
 * over them. They can still be part of a ring, point to mutable objects, and migrate.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Immutable {}
