package io.driftwood.client.typed;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * What the heap calls a type, a record's component or an enum's constant, so that it can be renamed or moved in the code.
 * Without this, a type goes by its class's full name, and the others by their own.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface HeapName {
    String value();
}
