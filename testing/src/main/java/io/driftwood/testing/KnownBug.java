package io.driftwood.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. It runs, and one of its assertions must fail. If it passes, or fails in any
 * other way, so does the build. So it must be deterministic.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The bug's id, as in the manual's known issues and journal/bugs. */
    String value();
}
