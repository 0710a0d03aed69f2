package io.driftwood.torture.load;

import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sets a round's objects up, audits them, and clears them away. Each job uses a fresh client, and leaves it closed. */
public record FixtureManager(ClusterAccess access, Recorder recorder) {
    /** For a program that the faults spare, or that must not expire through an outage. */
    public static final long LONG_LEASE_MS = 600_000;

    private static final int LONG_LIVED_RINGS = 30;

    /** A ticket that nobody redeemed is a root for this long. */
    public static long ticketLifeMs() {
        return ShellGame.TICKET_LIFE.toMillis();
    }

    /** What the probe's program holds, on a cluster of so many shards. */
    public static long heldByProbe(int shards) {
        return (long) LatencyProbe.HANDLES_ON_SHARD * Math.min(shards, Fixtures.MAX_SHARDS);
    }

    /** Rings that nobody touches but each audit, so that they must last through every fault of the run. */
    public void createLongLivedRings(String root) {
        perform((session, scope) -> {
            List<Ref> rings = IntStream.range(0, LONG_LIVED_RINGS)
                    .mapToObj(size -> session.insist(() -> Rings.make(session, scope, size + 1))
                            .getFirst())
                    .toList();
            return setRoot(session, scope, root, Fixtures.list(session, scope, rings));
        });
    }

    public void setUp(String root, int orders) {
        perform((session, scope) -> {
            ReplanLoad.create(session, root, orders);
            setRoot(session, scope, AtomicBatchLoad.name(root), AtomicBatchLoad.create(session, scope));
            setRoot(session, scope, LedgerLoad.name(root), LedgerLoad.create(session, scope));
            setRoot(session, scope, CollectionsLoad.name(root), CollectionsLoad.create(session, scope));
            setRoot(session, scope, YardLoad.name(root), YardLoad.create(session, scope));
            setRoot(session, scope, VesselLoad.name(root), VesselLoad.create(session, scope));
            return setRoot(session, scope, root, Fixtures.create(session, scope).bundle(session, scope));
        });
    }

    /** Whichever machine is first makes them. */
    public void setUpShared(String root) {
        perform((session, scope) -> {
            Ref bundle = Fixtures.create(session, scope).bundle(session, scope);
            return session.insist(() -> scope.compareAndSetRoot(root, null, bundle));
        });
    }

    /** Reads every register, empties every channel, and looks at every pea and every order. */
    public void audit(String root, String longLivedRoot) {
        perform((session, scope) -> {
            Recorder.Entry entry = recorder.begin(LoadNames.WATCH, "audit", root);
            Fixtures fixtures = Fixtures.open(session, scope, root);
            ChannelLoad mail = new ChannelLoad(session, fixtures);
            List<Runnable> parts = new ArrayList<>();
            parts.add(() -> new RegisterLoad(session, recorder, fixtures, root).audit(scope));
            parts.add(() -> new ShellGame(session, fixtures).audit(scope));
            parts.add(() -> new AtomicBatchLoad(session, scope, root).audit(scope));
            parts.add(() -> new LedgerLoad(session, scope, root).audit(scope));
            parts.add(() -> new CollectionsLoad(session, scope, root).audit(scope));
            parts.add(() -> new YardLoad(session, scope, root).audit(scope));
            parts.add(() -> new VesselLoad(session, scope, root).audit(scope));
            parts.add(() -> ReplanLoad.open(session, root).audit());
            Stream.concat(fixtures.mailboxes().stream(), fixtures.vaults().stream())
                    .forEach(channel -> parts.add(() -> mail.drain(channel)));
            for (Ref ring : Fixtures.elements(session, scope, Fixtures.root(session, scope, longLivedRoot)))
                parts.add(() -> Rings.inspect(session, ring));
            Stream.concat(fixtures.roaming().stream(), fixtures.cups().stream())
                    .forEach(object -> parts.add(() -> Fixtures.moveAwayFromHome(session, scope, object)));
            inParallel(parts, Runnable::run);
            entry.done(0);
            return entry;
        });
    }

    /** The part of the audit that only reads, and a walk that would meet any dangling reference. */
    public void auditBackup(String root) {
        perform((session, scope) -> {
            new RegisterLoad(session, recorder, Fixtures.open(session, scope, root), root).audit(scope);
            new AtomicBatchLoad(session, scope, root).audit(scope);
            new LedgerLoad(session, scope, root).surveyAll(scope);
            new CollectionsLoad(session, scope, root).audit(scope);
            ReplanLoad.open(session, root).audit();
            return ReachabilityWalk.take(session, scope, roots(session, scope));
        });
    }

    public List<String> roots() {
        return perform(FixtureManager::roots);
    }

    /** How many objects each shard should be storing. */
    public Map<Integer, Long> census() {
        return perform((session, scope) -> ReachabilityWalk.take(session, scope, roots(session, scope)));
    }

    public void removeRoots(String prefix) {
        perform((session, scope) -> {
            for (String root : roots(session, scope)) {
                if (root.startsWith(prefix)) setRoot(session, scope, root, null);
            }
            return prefix;
        });
    }

    private static List<String> roots(RecordingSession session, Scope scope) {
        List<String> roots = new ArrayList<>();
        for (int before = -1; before < roots.size(); ) {
            before = roots.size();
            roots.addAll(session.insist(() -> scope.listRoots(roots.isEmpty() ? "" : roots.getLast(), 100)));
        }
        return roots;
    }

    static String setRoot(RecordingSession session, Scope scope, String root, @Nullable Ref value) {
        return session.insist(() -> {
            session.step("root", root, () -> scope.replaceRoot(root, value));
            return root;
        });
    }

    static <T> void inParallel(List<T> items, Consumer<T> work) {
        CompletableFuture.allOf(items.stream()
                        .map(item -> CompletableFuture.runAsync(() -> work.accept(item), Thread::startVirtualThread))
                        .toArray(CompletableFuture[]::new))
                .join();
    }

    static RecordingSession connect(ClusterAccess access, Recorder recorder) {
        return new RecordingSession(
                access.connect(recorder.who(), LONG_LEASE_MS, StatusPoller.within(240_000))
                        .orElseThrow(() -> new IllegalStateException("the cluster took no program for four minutes")),
                recorder);
    }

    /** A failure is written down before it is thrown. */
    private <T> T perform(BiFunction<RecordingSession, Scope, T> job) {
        try (RecordingSession session = connect(access, recorder);
                Scope scope = session.heap.scope()) {
            try {
                return job.apply(session, scope);
            } catch (RuntimeException e) {
                throw session.failed(session.begin(LoadNames.STEP, "task", ""), e);
            }
        }
    }
}
