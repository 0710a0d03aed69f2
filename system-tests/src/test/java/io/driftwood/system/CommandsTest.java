package io.driftwood.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands, against a secured cluster of real processes. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CommandsTest {
    private final Path directory = Files.createTempDirectory("driftwood");
    private final Commands driftwood = new Commands(directory);
    private final LocalCluster cluster = LocalCluster.start(
            PortRange.planOnOwnPorts(directory.resolve(".driftwood/cluster"), 3).tls(true));

    CommandsTest() throws IOException {}

    @AfterAll
    void stop() {
        cluster.close();
        LocalCluster.delete(directory);
    }

    private static String text(Ref ref) {
        return Refs.format(ref.id());
    }

    @Test
    void statusIsInWordsOrJson() throws IOException {
        driftwood.succeeds("status", "3 of 3 nodes up", "directory");
        assertEquals(
                3,
                new ObjectMapper()
                        .readTree(driftwood.succeeds("status --json"))
                        .get("nodes")
                        .size());
        driftwood.succeeds("collect", "is complete");
        driftwood.fails("drain 99", "99");
    }

    @Test
    void aNodeServesHealthAndMetrics() throws IOException {
        assertEquals("healthy\n", page("/health"));
        assertTrue(page("/metrics").contains("driftwood_shard_objects{group=\"1\"}"));
    }

    private String page(String path) throws IOException {
        try (var in =
                URI.create("http://" + cluster.httpAddress(1) + path).toURL().openStream()) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }

    @Test
    void getAndWhyFollowAPathAcrossNodes() {
        String leaf;
        String middle;
        try (Driftwood heap = Driftwood.connect(cluster.options());
                Scope scope = heap.scope()) {
            Ref last = scope.allocate(Place.onNode(3), Draft.of(7).longs(42).bytes("hello".getBytes(UTF_8)));
            Ref between = scope.allocate(Place.onNode(2), Draft.of().refs(last));
            scope.setRoot("orders", scope.allocate(Place.onNode(1), Draft.of().refs(between)));
            scope.migrate(last, Place.onNode(1));
            leaf = text(last);
            middle = text(between);
        }
        driftwood.succeeds("get", "orders");
        driftwood.succeeds("get orders", middle);
        driftwood.succeeds("get " + leaf, "has migrated", "type 7", "42", "\"hello\"");
        driftwood.fails("get nothing", "no root named");
        driftwood.fails("get 1:99999:1", "no such object");
        driftwood.succeeds("why " + leaf, "the named root \"orders\"", middle);
    }

    record Berth(
            String name,
            double depth,
            boolean tidal,
            long cranes,
            @Nullable Ref other,
            @Nullable Handle<Berth> next) {}

    @Test
    void getAndWhyUseTheNamesThatAProgramDeclared() {
        String last;
        try (Driftwood heap = Driftwood.connect(cluster.options());
                TypedScope scope = Schema.declare(heap, Berth.class).scope()) {
            Handle<Berth> far = scope.allocate(Place.onNode(2), Berth.class, new Berth("far", 0, false, 0, null, null));
            scope.setRoot(
                    "berth", scope.allocate(Place.onNode(1), Berth.class, new Berth("near", 14.5, true, 7, null, far)));
            last = text(far.ref());
            HeapMap.open(Schema.declare(heap), "berths", String.class, Berth.class)
                    .close();
        }
        driftwood.succeeds(
                "get berth",
                "CommandsTest$Berth",
                "name    \"near\"",
                "depth   14.5",
                "tidal   true",
                "cranes  7",
                "other   null",
                "next    " + last);
        driftwood.succeeds("why " + last, "CommandsTest$Berth, whose field next is");
        driftwood.succeeds("get berths", "of type HeapMap,");
    }

    @Immutable
    record Quay(String name, long cranes) {}

    record Call(String port, int number, LocalDate day) {}

    @Test
    void whyPrefersANamedRootAndShowsTheKeyThatGetLooksUp() {
        try (Driftwood heap = Driftwood.connect(cluster.options().name("reader"))) {
            Schema schema = Schema.declare(heap, Quay.class);
            Index<Quay, Long> byCranes = Index.of("cranes", Long.class, Quay::cranes);
            try (var quays = HeapMap.open(schema, "quays", String.class, Quay.class, byCranes);
                    var calls = HeapSortedMap.open(schema, "calls", Call.class, Quay.class);
                    TypedScope scope = schema.scope()) {
                // Enough for a tree with a branch.
                for (int i = 0; i < 100; i++) quays.put(scope, "Q" + i, new Quay("quay " + i, i));
                Handle<Quay> held = scope.allocate(Quay.class, new Quay("held", 1));
                calls.put(scope, new Call("Oslo", -3, LocalDate.of(2027, 1, 5)), held);
                String call = "whose key (\"Oslo\", -3, 2027-01-05) has";
                driftwood.succeeds("why " + text(held.ref()), "the named root \"calls\"", call);

                String found = driftwood.succeeds("get quays Q77", "\"quay 77\"");
                driftwood.succeeds("why " + found.substring(0, found.indexOf(' ')), "whose key \"Q77\" has");
                driftwood.succeeds("get calls Oslo -3 2027-01-05", text(held.ref()));
                driftwood.fails("get quays Q100", "has no key 'Q100'");
                driftwood.fails("get calls Oslo", "(String, Integer, LocalDate)");
                driftwood.fails("get " + text(held.ref()) + " Q1", "is not a map");
            }
        }
    }

    @Test
    void whyNamesTicketsChannelsAndGarbage() {
        String ticketed;
        String sent;
        String dropped;
        try (Driftwood heap = Driftwood.connect(cluster.options());
                Scope scope = heap.scope()) {
            Ref first = scope.allocate(Place.onNode(1), Draft.of());
            scope.issueTicket(first, Duration.ofHours(1));
            Ref second = scope.allocate(Place.onNode(2), Draft.of());
            Ref channel = scope.openChannel(Place.onNode(3), 10);
            scope.setRoot("inbox", channel);
            scope.send(channel, new byte[0], second);
            ticketed = text(first);
            sent = text(second);
            dropped = text(scope.allocate(Draft.of()));
        }
        driftwood.succeeds("why " + ticketed, "a ticket");
        driftwood.succeeds("why " + sent, "\"inbox\"", "a channel");
        driftwood.succeeds("why " + dropped, "garbage");
        driftwood.succeeds("why 1:99999:1", "is not in the heap");
        driftwood.fails("why 99:1:1", "there is no shard 99");
    }

    @Test
    void evictingAProgramLetsGoOfWhatItHolds() {
        try (Driftwood heap =
                        Driftwood.connect(cluster.options().name("hoarder").neverRejoin());
                Scope scope = heap.scope()) {
            String held = text(scope.allocate(Draft.of()));
            driftwood.succeeds("programs", "hoarder");
            driftwood.succeeds("why " + held, "(hoarder)", "The search found no named root");
            driftwood.fails(
                    "evict " + heap.programId() + " --credentials " + cluster.programCredentials(),
                    "not an operator's");
            assertTrue(driftwood.succeeds("evict --silent 10m").contains("No program has been silent"));
            driftwood.succeeds("evict " + heap.programId());
            assertFalse(driftwood.succeeds("programs").contains("hoarder"));
            driftwood.succeeds("why " + held, "garbage");
        }
    }

    @Test
    void nobodyGetsInUninvited() throws IOException {
        Options bare = Options.seeds(cluster.seeds());
        String authority = Files.readString(programCredentials().resolve("ca.pem"));
        assertRefused(bare, "requires TLS");
        assertRefused(bare.credentials(authority, "guess"), "the token is wrong");
        driftwood.succeeds("certs foreign");
        assertRefused(bare.credentials(directory.resolve("foreign/program")), "TLS failed");
    }

    private Path programCredentials() {
        return Objects.requireNonNull(cluster.programCredentials());
    }

    private static void assertRefused(Options options, String why) {
        var thrown = assertThrows(BadArgumentException.class, () -> Driftwood.connect(options));
        assertTrue(String.valueOf(thrown.getMessage()).contains(why), thrown.getMessage());
    }

    @Test
    void aProgramCannotSpeakAsANodeOrAsAnotherProgram() {
        assertHangsUp(
                new Writer().begin(MessageType.CYCLE, 0).i64(cluster.status().cluster()));
        try (Driftwood victim = Driftwood.connect(cluster.options());
                Scope scope = victim.scope()) {
            assertHangsUp(new Writer()
                    .begin(MessageType.LEAVE, 0)
                    .i32(victim.programId())
                    .i64(12_345)
                    .i64(0));
            scope.allocate(Draft.of());
        }
    }

    /** The node must answer on a link, and then close it on getting the frame. */
    private void assertHangsUp(Writer frame) {
        var hungUp = new CompletableFuture<Boolean>();
        try (var loop = EventLoop.forClient("intruder", Link.Role.PROGRAM, Credentials.ofToken(programCredentials()))) {
            loop.start(() -> new Actor() {
                private boolean sent;

                @Override
                public void receive(Link from, Reader map) {
                    sent = from.send(frame);
                }

                @Override
                public void disconnected(Link link) {
                    hungUp.complete(sent);
                }

                @Override
                public boolean endTurn() {
                    return false;
                }
            });
            loop.execute(() -> loop.link(cluster.address(1))
                    .send(new Writer().begin(MessageType.GET_MAP, 0).i64(0).i64(0)));
            assertTrue(hungUp.orTimeout(30, TimeUnit.SECONDS).join());
        }
    }

    @Test
    void oneTokensProgramsCannotKeepOutAnothers(@TempDir Path other) {
        var there = new Commands(other);
        try (LocalCluster small = LocalCluster.start(PortRange.planOnOwnPorts(other.resolve(".driftwood/cluster"), 3)
                        .tls(true)
                        .nodeOptions("--programs-per-token=2"));
                Driftwood first = Driftwood.connect(small.options().neverRejoin());
                Driftwood _ = Driftwood.connect(small.options())) {
            Options hasty = small.options().connectTimeout(Duration.ofSeconds(5));
            var thrown = assertThrows(RefusedException.class, () -> Driftwood.connect(hasty));
            assertEquals("this token has as many programs as it may: 2", thrown.getMessage());
            there.succeeds("status", "A token has as many programs");
            there.succeeds("get", "ROOT");
            there.succeeds("evict " + first.programId());
            Driftwood.connect(small.options()).close();
        }
    }

    @Test
    void aLocalClusterKeepsItsDataFromDownToUpAndRunsTheReadmesProgram(@TempDir Path other) throws IOException {
        var there = new Commands(other);
        int port = PortRange.planOnOwnPorts(other, 4).basePort();
        try {
            there.succeeds("cluster up --nodes 4 --port " + port, "4 of 4 nodes up");
            there.fails("cluster up --port " + port, "already running");
            try (Driftwood heap = Driftwood.connect("127.0.0.1:" + port);
                    Scope scope = heap.scope()) {
                scope.setRoot("kept", scope.allocate(Draft.of().longs(271_828)));
            }
            there.succeeds("cluster down", "Stopped 4 nodes");
            there.succeeds("cluster up", "4 of 4 nodes up");
            there.succeeds("get kept", "271828");
            there.runs(readmesProgram(other), "127.0.0.1:" + port, "Larch is bound for Rotterdam");
        } finally {
            there.succeeds("cluster down --wipe");
        }
        assertFalse(Files.exists(other.resolve(".driftwood/cluster")));
    }

    private static Path readmesProgram(Path directory) throws IOException {
        String source = Files.readString(Path.of("../README.md"))
                .split("```java\n", -1)[1]
                .split("```", -1)[0];
        return Files.writeString(directory.resolve("Voyage.java"), source);
    }
}
