package io.driftwood.client.typed;

import java.lang.annotation.ElementType;
import java.lang.annotation.Repeatable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Keeps the place of a component that has been taken out of a record. Take it out, and {@link Schema#declare} says what to
 * write here. Older programs find null, zero or empty in new objects. An old object keeps what it had, and so keeps alive what that points to.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@Repeatable(Retired.Several.class)
public @interface Retired {
    /** Counted from 1, among all the components that the record has ever had. */
    int position();

    /** As the heap remembers it, such as {@code long berths}. */
    String field();

    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.TYPE)
    @interface Several {
        Retired[] value();
    }
}
