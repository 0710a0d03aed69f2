package io.driftwood.client.typed;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** What the heap calls a type, so that its class can be renamed or moved. Without it, the name is the class's full name. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface HeapName {
    String value();
}
