package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** F7. How a client goes on, once it has been expired because every node has gone back to a snapshot. */
class GoneBackTest {
    record Booking(long order, long kilos) {}

    record Refund(long account, long cents) {}

    private final EmbeddedCluster cluster = EmbeddedCluster.start();
    private final List<Driftwood> clients = new ArrayList<>();
    private final Map<Path, byte[]> snapshot = new TreeMap<>();

    @AfterEach
    void close() {
        clients.forEach(Driftwood::close);
        cluster.close();
    }

    @Test
    void aCollectionIsOpenedAgainThoughTheNewIdIsNoHigher() throws IOException {
        Schema first = Schema.declare(connect(), Booking.class);
        HeapMap.open(first, "bookings", String.class, Booking.class).put(first.scope(), "one", new Booking(1, 2));
        first.heap().close();
        takeSnapshot();
        Driftwood running = connect();
        Schema schema = Schema.declare(running, Booking.class);
        HeapMap<String, Booking> bookings = HeapMap.open(schema, "bookings", String.class, Booking.class);
        int id = running.programId();

        goBack(running);
        try (TypedScope scope = schema.scope()) {
            assertTrue(running.programId() <= id);
            assertEquals(new Booking(1, 2), bookings.get(scope, "one"));
        }
    }

    @Test
    void aTypeThatWasUndoneIsNotTakenForTheOneThatNowHasItsNumber() throws IOException {
        takeSnapshot();
        Driftwood running = connect();
        Schema bookings = Schema.declare(running, Booking.class);
        goBack(running);
        TypedScope refunds = Schema.declare(connect(), Refund.class).scope();

        TypedScope scope = bookings.scope();
        scope.setRoot("booking", scope.transact(tx -> tx.create(new Booking(77, 24_000))));
        assertThrows(
                WrongTypeException.class, () -> refunds.get(requireNonNull(refunds.getRoot("booking", Refund.class))));
        assertEquals(new Booking(77, 24_000), scope.get(requireNonNull(scope.getRoot("booking", Booking.class))));
    }

    private Driftwood connect() {
        clients.add(Driftwood.connect(cluster.options().deadline(Duration.ofMinutes(1))));
        return clients.getLast();
    }

    private void takeSnapshot() throws IOException {
        cluster.awaitSettled();
        cluster.nodes().forEach(EmbeddedNode::kill);
        for (Path file : files()) snapshot.put(file, Files.readAllBytes(file));
        cluster.awaitSettled();
    }

    private void goBack(Driftwood running) throws IOException {
        Scope scope = running.scope();
        Ref lost = scope.allocate(Draft.of().longs(1));
        cluster.nodes().forEach(EmbeddedNode::kill);
        for (Path file : files()) Files.delete(file);
        for (var file : snapshot.entrySet()) Files.write(file.getKey(), file.getValue());
        cluster.awaitSettled();
        assertThrows(ExpiredException.class, () -> scope.getLong(lost, 0));
    }

    private List<Path> files() throws IOException {
        List<Path> files = new ArrayList<>();
        for (EmbeddedNode node : cluster.nodes()) {
            try (Stream<Path> paths = Files.walk(node.data())) {
                paths.filter(Files::isRegularFile).forEach(files::add);
            }
        }
        return files;
    }
}
