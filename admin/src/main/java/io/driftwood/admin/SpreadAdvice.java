package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Options;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.MapSpreader;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Says when `driftwood spread` is due. The shards' sizes can only suggest that, since a map's values stay behind, so it then looks at the maps. */
public final class SpreadAdvice {
    /** A status must come soon, with or without this. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final int MAX_ROOTS = 200;
    private static final int MAX_NAMED = 3;

    /** On average. With fewer, no map is worth spreading. */
    private static final long MIN_OBJECTS_PER_SHARD = 1000;

    private SpreadAdvice() {}

    /** A notice, or none. It joins the cluster as a program only if all is well there, and some shards are nearly empty. */
    public static List<String> of(ClusterStatus status, Options options) {
        if (!status.settled() || !status.problems().isEmpty()) return List.of();
        long mean = status.objects() / Math.max(1, status.shards().size());
        Set<Integer> light = status.shards().stream()
                .filter(shard -> 4 * shard.objects() < mean)
                .map(ClusterStatus.Group::id)
                .collect(Collectors.toSet());
        if (mean < MIN_OBJECTS_PER_SHARD || light.isEmpty()) return List.of();
        List<String> due = mapsThatAvoid(light, status.shards().size(), options);
        if (due.isEmpty()) return List.of();
        return List.of("%d of %d shards hold little or none of %s. Run `driftwood spread` to give them their share."
                .formatted(light.size(), status.shards().size(), String.join(", ", due)));
    }

    private static List<String> mapsThatAvoid(Set<Integer> light, int shards, Options options) {
        List<String> due = new ArrayList<>();
        try (Driftwood heap = Driftwood.connect(options.name("driftwood status")
                        .connectTimeout(PATIENCE)
                        .deadline(PATIENCE));
                Scope lasting = heap.scope()) {
            Scope scope = lasting.forOneCall();
            for (String name : scope.listRoots("", MAX_ROOTS)) {
                Ref target = scope.getRoot(name);
                View header = target == null ? null : scope.read(target);
                if (header != null
                        && MapSpreader.isMap(header)
                        && MapSpreader.isDue(heap, scope, header, light, shards)) due.add("the map '" + name + "'");
                if (due.size() == MAX_NAMED) break;
            }
        } catch (DriftwoodException cannotLook) {
            // It has run out of time, or these credentials may not read objects. What it has found still holds.
        }
        return due;
    }
}
