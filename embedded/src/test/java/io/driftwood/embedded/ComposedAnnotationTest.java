package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Test;

@ComposedAnnotationTest.OnFourNodes
class ComposedAnnotationTest {
    @Retention(RetentionPolicy.RUNTIME)
    @WithDriftwood(nodes = 4)
    @interface OnFourNodes {}

    @Test
    void anAnnotationOfTheUsersOwnCanAskForTheCluster(EmbeddedCluster cluster) {
        assertEquals(4, cluster.nodes().size());
    }
}
