package io.driftwood.embedded;

import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Gives a JUnit class one {@link EmbeddedCluster} for all its tests, nested ones included. A method or constructor can
 * take that as a parameter, or a {@code Driftwood}, which is then a new program that closes when the test does. What
 * tests leave under named roots stays. Nodes that a test has stopped or paused are brought back after it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@Inherited
@ExtendWith(ClusterExtension.class)
public @interface WithDriftwood {
    int nodes() default EmbeddedCluster.DEFAULT_NODES;

    /** For each node's objects. */
    int megabytes() default EmbeddedCluster.DEFAULT_MEGABYTES;
}
