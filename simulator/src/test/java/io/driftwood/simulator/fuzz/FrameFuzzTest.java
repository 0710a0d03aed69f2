package io.driftwood.simulator.fuzz;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.platform.Link;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Bad frames, to nodes and to the client. Each input gets a fresh cluster, so a finding repeats. These run on their
 * seeds as ordinary tests. To search for new inputs, set {@code JAZZER_FUZZ=1} and name one method.
 */
class FrameFuzzTest {
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 40);
    private static final Options OPTIONS = Options.seeds(SmallCluster.SEEDS).deadline(Duration.ofSeconds(2));

    static Stream<byte[]> seeds() {
        return IntStream.range(0, SEEDS).mapToObj(seed -> {
            var random = new SplittableRandom(seed);
            byte[] input = new byte[4096];
            // Mostly small numbers, as in real frames.
            for (int i = 0; i < input.length; i++) input[i] = (byte) (random.nextInt(3) > 0 ? 0 : random.nextInt(40));
            for (int i = 0; i < 200; i++) input[random.nextInt(input.length)] = (byte) random.nextInt();
            return input;
        });
    }

    /** The input is cut into frames, which come from a program with a valid key, and from a node of no cluster. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "2m")
    void anyBytesToANode(byte[] input) {
        try (var cluster = new SmallCluster()) {
            var hostile = new HostileProgram(cluster);
            var stranger = cluster.new Party(Link.Role.NODE);
            for (int at = 0; at < input.length; ) {
                int end = Math.min(input.length, at + 1 + (input[at] == 0 ? 50 : input[at] & 0xFF));
                byte[] frame = Arrays.copyOfRange(input, at + 1, end);
                hostile.strike(frame);
                for (String address : SmallCluster.SEEDS) {
                    stranger.link(address).send(frame, 0, frame.length);
                    stranger.link(address)
                            .send(new Writer().begin(MessageType.MEMBERSHIP, 0).raw(frame, 0, frame.length));
                }
                cluster.run(2_000_000);
                at = end;
            }
            checkUnharmed(cluster);
        }
    }

    /** The input chooses requests that are nearly right, with forged and stale references, while cycles run. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "2m")
    void plausibleRequestsToANode(byte[] input) {
        try (var cluster = new SmallCluster()) {
            var hostile = new HostileProgram(cluster);
            Driftwood bystander = cluster.await(cluster.connect(cluster.new Party(Link.Role.PROGRAM), OPTIONS));
            var random = new SplittableRandom(Arrays.hashCode(input));
            int perCycle = random.nextInt(10, 100);
            long paceNs = random.nextBoolean() ? 5_000_000 : random.nextInt(1_000_000, 2_000_000);
            for (int i = 0; i < Math.min(input.length, 600); i++) {
                hostile.strike(random);
                if (i % 20 == 0) hostile.renew();
                if (i % perCycle == 0) cluster.await(bystander.operator().collectAsync());
                cluster.run(paceNs);
            }
            checkUnharmed(cluster);
        }
    }

    /** N7: both of the above, inside envelopes that a relay accepts. A bad frame then costs its sender no connection. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "2m")
    void badFramesThroughARelay(byte[] input) {
        try (var cluster = new SmallCluster()) {
            var hostile = new HostileProgram(cluster);
            hostile.usesRelays = true;
            var random = new SplittableRandom(Arrays.hashCode(input));
            for (int at = 0; at + 50 <= input.length; at += 50) {
                byte[] frame = Arrays.copyOfRange(input, at, at + random.nextInt(50));
                if (frame.length > 0) frame[0] = (byte) random.nextInt();
                hostile.strike(frame);
                hostile.strike(random);
                hostile.renew();
                cluster.run(5_000_000);
            }
            checkUnharmed(cluster);
        }
    }

    private static void checkUnharmed(SmallCluster cluster) {
        Driftwood heap = cluster.await(cluster.connect(cluster.new Party(Link.Role.PROGRAM), OPTIONS));
        for (ClusterMap.ShardEntry shard : cluster.nodes.getFirst().map().shards()) {
            try (Scope scope = heap.scope()) {
                Ref made = cluster.await(scope.async()
                        .allocate(Place.onShard(shard.id()), Draft.of().longs(7)));
                assertEquals(7, cluster.await(scope.async().getLong(made, 0)));
            }
            cluster.runUntil("the members agree", () -> {
                cluster.run(50_000_000);
                return cluster.nodes.stream()
                                .map(node ->
                                        requireNonNull(node.shard(shard.id())).digest())
                                .distinct()
                                .count()
                        == 1;
            });
        }
    }

    /** The input damages a real conversation. Calls may fail or be misled, but the client's loop must not die. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "2m")
    void damagedFramesToAClient(byte[] input) {
        try (var cluster = new SmallCluster()) {
            var random = new SplittableRandom(Arrays.hashCode(input));
            for (int client = 0; client < 10; client++) {
                var party = cluster.new Party(Link.Role.PROGRAM);
                party.tamper = frame -> random.nextInt(5) > 0 ? frame : damage(frame, random);
                CompletableFuture<?> done = cluster.connect(party, OPTIONS.lease(Duration.ofSeconds(2)))
                        .thenCompose(FrameFuzzTest::converse);
                cluster.runUntil("every call ends", done::isDone);
                cluster.run(100_000_000);
                party.actor = null;
            }
        }
    }

    private static byte[] damage(byte[] frame, SplittableRandom random) {
        if (random.nextInt(4) == 0) return Arrays.copyOf(frame, random.nextInt(frame.length + 8));
        frame[random.nextInt(frame.length)] = (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 4));
        return frame;
    }

    private static CompletableFuture<?> converse(Driftwood heap) {
        AsyncScope scope = heap.scope().async();
        return scope.allocate(Draft.of().longs(1).bytes(new byte[9]))
                .thenCompose(leaf -> scope.allocate(Draft.of().refs(leaf).longs(2)))
                .thenCompose(object -> CompletableFuture.allOf(
                        scope.read(object, ReadPath.edge(0)),
                        scope.getAndAdd(object, 0, 1),
                        scope.replaceRoot("root", object),
                        scope.listRoots("", 5),
                        scope.transact(tx -> CompletableFuture.completedFuture(
                                tx.create(Place.onShard(1), Draft.of().refs(tx.create(Place.onShard(2), Draft.of()))))),
                        scope.migrate(object, Place.onNode(2)),
                        scope.issueTicket(object, Duration.ofSeconds(1)).thenCompose(scope::redeem),
                        scope.openChannel(Place.anywhere(), 4)
                                .thenCompose(channel -> CompletableFuture.allOf(
                                        scope.receive(channel, Duration.ofSeconds(1)),
                                        scope.send(channel, new byte[3], object))),
                        heap.operator().collectAsync(),
                        heap.operator().statusAsync()));
    }
}
