package io.driftwood.torture.load;

import io.driftwood.client.Location;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Counts what is reachable from the named roots, on each shard, by reading every object. An object that has migrated
 * counts twice: where it is, and for the forwarder at its home. Nothing else may be writing, and channels must be empty.
 */
final class ReachabilityWalk {
    private static final int AT_ONCE = 1_000;

    private final RecordingSession session;
    private final Scope scope;
    private final Set<Ref> seen = new HashSet<>();
    private final Deque<Ref> unread = new ArrayDeque<>();
    private final Map<Integer, Long> counts = new TreeMap<>();

    private record Found(View view, Location location) {}

    private ReachabilityWalk(RecordingSession session, Scope scope) {
        this.session = session;
        this.scope = scope;
    }

    static Map<Integer, Long> take(RecordingSession session, Scope scope, List<String> roots) {
        ReachabilityWalk census = new ReachabilityWalk(session, scope);
        for (String root : roots) census.reach(Fixtures.root(session, scope, root));
        while (!census.unread.isEmpty()) census.readSome();
        return census.counts;
    }

    private void reach(Ref object) {
        if (seen.add(object)) unread.add(object);
    }

    private void readSome() {
        List<Ref> some = new ArrayList<>();
        while (some.size() < AT_ONCE && !unread.isEmpty()) some.add(unread.remove());
        for (Found found : session.insist(() -> read(some))) {
            int home = found.view().ref().homeShard();
            counts.merge(home, 1L, Long::sum);
            if (found.location().shard() != home) counts.merge(found.location().shard(), 1L, Long::sum);
            for (int field = 0; field < found.view().refCount(); field++) {
                Ref next = found.view().getRef(field);
                if (next != null) reach(next);
            }
        }
    }

    private List<Found> read(List<Ref> objects) {
        List<Found> found = new ArrayList<>();
        session.run(session.begin(LoadNames.STEP, "census", "").value(objects.size()), () -> {
            List<CompletableFuture<Found>> reads = objects.stream()
                    .map(object ->
                            scope.async().read(object).thenCombine(scope.async().locate(object), Found::new))
                    .toList();
            reads.forEach(read -> found.add(read.join()));
        });
        return found;
    }
}
