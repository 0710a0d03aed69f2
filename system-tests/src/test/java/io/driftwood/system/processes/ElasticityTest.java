package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.StatusText;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever a program asks for, the heap fills the nodes that it has, and those that are added, before it is refused. */
class ElasticityTest extends ClusterCase {
    private static final long MEMORY = 24 << 20;
    private static final double TARGET = 0.85;
    private static final int WRITERS = 16;

    record Item(byte[] payload) {}

    private enum Way {
        NEAR,
        ANYWHERE,
        TRANSACTION,
        LIST,
        MAP,
        /** Long keys and one shared value, so that it is the buckets that grow, in place. */
        MAP_KEYS
    }

    private static final List<Way> MIX = List.of(Way.values());

    /** Makes objects that stay alive, in collections and beside objects that date from before the cluster changed. */
    private final class Loader {
        private final Driftwood heap = connect();
        private final Schema schema = Schema.declare(heap, Item.class);
        private final TypedScope scope = closing(schema.in(heap.scope(Duration.ofSeconds(15))));
        private final HeapMap<String, Item> map = closing(HeapMap.create(schema, String.class, Item.class));
        private final HeapList<Item> list = closing(HeapList.create(schema, Item.class, 0, 100));
        private final Item item = new Item(new byte[8000]);
        private final Handle<Item> first = scope.allocate(Item.class, item);
        private final Ref table = scope.raw().allocate(Place.near(first.ref()), Draft.of(1, WRITERS, 0, 0));
        private final AtomicLong count = new AtomicLong();

        private void add(Way way, int writer, long number) {
            switch (way) {
                case NEAR -> scope.allocate(Place.near(first.ref()), Item.class, item);
                case ANYWHERE -> scope.allocate(Item.class, item);
                case TRANSACTION ->
                    scope.raw().transact(tx -> {
                        Ref made = tx.create(schema.encode(item));
                        tx.setRef(table, writer, made);
                        return made;
                    });
                case LIST -> list.add(scope, scope.allocate(Item.class, item));
                case MAP -> map.put(scope, "k" + number, scope.allocate(Item.class, item));
                case MAP_KEYS -> map.put(scope, "k".repeat(1000) + number, first);
            }
        }

        /** Any failure but a full heap fails the test. */
        void addWhile(List<Way> ways, BooleanSupplier going) {
            AtomicBoolean refused = new AtomicBoolean();
            List<CompletableFuture<Void>> writers = IntStream.range(0, WRITERS)
                    .mapToObj(writer -> fork(() -> {
                        try {
                            while (!refused.get() && going.getAsBoolean()) {
                                long number = count.getAndIncrement();
                                add(ways.get((int) (number % ways.size())), writer, number);
                            }
                        } catch (HeapFullException full) {
                            refused.set(true);
                        }
                    }))
                    .toList();
            writers.forEach(CompletableFuture::join);
        }

        void fillTo(List<Way> ways, double bytes) {
            addWhile(ways, () -> cluster().status().bytes() < bytes);
        }

        /** Until something is refused. */
        void assertFills(List<Way> ways, long capacityBytes) {
            addWhile(ways, () -> true);
            ClusterStatus status = awaitMembersAgree();
            double part = (double) status.bytes() / capacityBytes;
            System.out.printf(
                    "%s filled %.0f%% of %d nodes%n",
                    ways, 100 * part, status.nodes().size());
            assertTrue(part >= TARGET, "refused at " + part + " of the capacity");
            for (var node : status.nodes()) {
                long promised = status.shards().stream()
                        .filter(shard -> IntStream.of(shard.nodes()).anyMatch(id -> id == node.id()))
                        .mapToLong(ClusterStatus.Group::limitBytes)
                        .sum();
                assertTrue(promised <= node.memoryLimitBytes() && isWithinMemory(status, node), "node " + node.id());
            }
        }

        /** Runs the change while a counter on an old shard is added to. Every call must succeed. */
        void withLoad(Runnable change) {
            AtomicBoolean going = new AtomicBoolean(true);
            try (Scope own = heap.scope(PATIENCE)) {
                Ref counter = own.allocate(
                        Place.onShard(first.ref().homeShard()), Draft.of().longs(0));
                Scope usual = closing(heap.scope());
                CompletableFuture<Void> load = fork(() -> {
                    for (long added = 0; going.get(); added++) assertEquals(added, usual.getAndAdd(counter, 0, 1));
                });
                try {
                    change.run();
                } finally {
                    going.set(false);
                }
                load.join();
            }
        }
    }

    private static CompletableFuture<Void> fork(Runnable work) {
        return CompletableFuture.runAsync(
                work, task -> Thread.ofPlatform().daemon().start(task));
    }

    private static long heldBytes(ClusterStatus status, int node) {
        return status.shards().stream()
                .flatMap(shard -> shard.members().stream())
                .filter(member -> member.node() == node)
                .mapToLong(member -> member.stats().bytes())
                .sum();
    }

    private static boolean isWithinMemory(ClusterStatus status, ClusterStatus.Node node) {
        return heldBytes(status, node.id()) <= 1.05 * node.memoryLimitBytes();
    }

    private Loader startWith(int nodes) {
        start(plan(nodes).memory(MEMORY)).awaitSettled(PATIENCE);
        return new Loader();
    }

    private ClusterStatus grow(int nodes, long memoryBytes) {
        int size = cluster().status().nodes().size() + nodes;
        for (int i = 0; i < nodes; i++) cluster().addNode(memoryBytes);
        return cluster()
                .await(
                        "settle",
                        PATIENCE,
                        status -> status.settled()
                                && status.nodes().size() == size
                                && status.shards().size() >= size);
    }

    private void doubleAndFill(double partFilled, List<Way> ways) {
        Loader loader = startWith(3);
        loader.fillTo(ways, partFilled * MEMORY);
        loader.withLoad(() -> {
            grow(3, MEMORY);
            cluster()
                    .await(
                            "spread its data",
                            PATIENCE,
                            status -> status.settled()
                                    && status.nodes().stream()
                                            .allMatch(node -> heldBytes(status, node.id()) > MEMORY / 8));
        });
        loader.assertFills(ways, 2 * MEMORY);
    }

    @Test
    void dataSpreadsToTwiceTheNodesUnderLoadAndThenFillsThem() {
        doubleAndFill(0.82, MIX);
    }

    @Test
    void theBucketsOfAnOldMapFillTwiceTheNodes() {
        doubleAndFill(0.82, List.of(Way.MAP_KEYS));
    }

    @Test
    void objectsNearOneOnAFullClusterGoToANodeThatIsAdded() {
        Loader loader = startWith(3);
        loader.assertFills(List.of(Way.NEAR), MEMORY);
        grow(1, MEMORY);
        loader.assertFills(List.of(Way.NEAR, Way.TRANSACTION), 4 * MEMORY / 3);
    }

    @Test
    void aSmallNodeDoesNotCapTheOthers() {
        Loader loader = startWith(3);
        long small = MEMORY * 24 / 160;
        grow(1, small);
        loader.assertFills(MIX, MEMORY + small / 3);
    }

    @Test
    void aNodeThatReturnsWithLessMemoryShedsMembers() throws IOException {
        Loader loader = startWith(4);
        loader.fillTo(MIX, 0.7 * MEMORY);
        long small = MEMORY / 6;
        cluster().stop(4);
        cluster().start(4, small);
        cluster()
                .await(
                        "fit",
                        PATIENCE,
                        status -> status.settled()
                                && status.nodes().stream().anyMatch(node -> node.memoryLimitBytes() == small)
                                && status.nodes().stream().allMatch(node -> isWithinMemory(status, node)));
        assertTrue(logOf(4).contains("loads only the members that fit"), logOf(4));
        loader.assertFills(MIX, MEMORY + small / 3);
    }

    /** With a node to go to, a member may be moved before it has been loaded at all. */
    @Test
    void withNowhereToShedThemItLeavesMembersOnItsDisk() {
        startWith(3).fillTo(List.of(Way.ANYWHERE), 0.3 * MEMORY);
        awaitMembersAgree();
        cluster().stop(3);
        cluster().start(3, MEMORY / 6);
        cluster()
                .await(
                        "leave a member on the disk",
                        PATIENCE,
                        status -> StatusText.of(status).contains("it stays on the disk"));
    }

    @Test
    void nothingPilesUpAsAClusterGrowsAndShrinks() {
        Loader loader = startWith(3);
        loader.fillTo(List.of(Way.ANYWHERE), 0.6 * MEMORY);
        long objects = awaitMembersAgree().objects();
        loader.withLoad(() -> {
            for (int round = 0; round < 3; round++) {
                grow(1, MEMORY);
                retire(cluster().size());
            }
        });
        ClusterStatus status = awaitMembersAgree();
        assertEquals(4, status.shards().size());
        assertTrue(status.objects() <= objects + 1, "only the counter is new");
    }

    private void retire(int number) {
        String address = cluster().address(number);
        cluster().operator().ask(AdminCommand.DRAIN, address);
        cluster()
                .await(
                        "drain",
                        PATIENCE,
                        status -> status.nodes().stream()
                                .anyMatch(node -> node.address().equals(address)
                                        && node.state() == ClusterStatus.NodeState.DRAINED));
        cluster().stop(number);
        cluster()
                .await(
                        "miss the node",
                        PATIENCE,
                        status -> status.nodes().stream()
                                .anyMatch(node -> node.address().equals(address) && node.silentMs() > 2000));
        cluster().operator().ask(AdminCommand.FORGET, address);
    }
}
