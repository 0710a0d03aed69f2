package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

@WithDriftwood
class EmbeddedClusterTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @BeforeEach
    void whateverTheLastTestDidAllNodesRun(EmbeddedCluster cluster) {
        assertTrue(cluster.nodes().stream().allMatch(EmbeddedNode::isRunning));
    }

    @Test
    void itNeedsNoOptionOfTheJvm() {
        assertFalse(Object.class
                .getModule()
                .isExported("jdk.internal.misc", getClass().getModule()));
    }

    @Test
    void aRingAcrossNodesIsFreedOnceNothingHoldsIt(EmbeddedCluster cluster, Driftwood heap) {
        long before = cluster.awaitCollection();
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref one = scope.allocate(Place.onNode(1), Draft.of(0, 1, 0, 0));
            scope.setRef(one, 0, scope.allocate(Place.onNode(2), Draft.of().refs(one)));
            assertEquals(before + 2, cluster.awaitCollection());
        }
        assertEquals(before, cluster.awaitCollection());
    }

    @Test
    void whatAProgramHasOnlyReservedIsNotCounted(EmbeddedCluster cluster, Driftwood heap) {
        long before = cluster.awaitCollection();
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref one = scope.allocate(Place.onNode(1), Draft.of(0, 1, 0, 0));
            scope.transact(tx -> {
                tx.setRef(one, 0, tx.create(Place.onNode(2), Draft.of()));
                return true;
            });
            assertEquals(before + 2, cluster.awaitCollection());
        }
    }

    @Test
    void aCounterOutlivesEachKindOfFault(EmbeddedCluster cluster, Driftwood heap) {
        List<Consumer<EmbeddedNode>> faults = List.of(EmbeddedNode::stop, EmbeddedNode::kill, EmbeddedNode::pause);
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref counter = scope.allocate(Place.onNode(2), Draft.of().longs(0));
            scope.setRoot("counter", counter);
            for (int i = 0; i < faults.size(); i++) {
                cluster.awaitSettled();
                faults.get(i).accept(cluster.node(2));
                assertEquals(i, scope.getAndAdd(counter, 0, 1));
            }
        }
    }

    @Test
    void dataOutlivesTheLossOfEveryNode(EmbeddedCluster cluster, Driftwood heap) {
        try (Scope scope = heap.scope(PATIENCE)) {
            scope.setRoot("kept", scope.allocate(Draft.of().longs(7)));
        }
        cluster.nodes().forEach(EmbeddedNode::kill);
        try (Scope scope = heap.scope(Duration.ofMillis(200))) {
            assertThrows(RefusedException.class, () -> scope.getRoot("kept"));
        }
        cluster.awaitSettled();
        try (Driftwood later = cluster.connect();
                Scope scope = later.scope(PATIENCE)) {
            assertEquals(7, scope.getLong(requireNonNull(scope.getRoot("kept")), 0));
        }
    }

    @Nested
    class Inside {
        @Test
        void eachParameterIsAProgramOfItsOwn(Driftwood one, Driftwood other) {
            assertNotEquals(one.programId(), other.programId());
        }
    }

    @Test
    void aClientThatWasClosedDuringAnOutageHoldsUpNoCollection(EmbeddedCluster cluster, Driftwood heap) {
        cluster.nodes().forEach(EmbeddedNode::kill);
        heap.close();
        cluster.awaitSettled();
        assertTrue(cluster.status().programs().stream().noneMatch(program -> program.id() == heap.programId()));
        cluster.awaitCollection();
    }
}
