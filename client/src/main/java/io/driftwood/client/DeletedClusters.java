package io.driftwood.client;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The clusters that this JVM ran and has deleted. To their clients they are only silent, and would be waited for (T2). */
final class DeletedClusters {
    private static final Set<Long> DELETED = ConcurrentHashMap.newKeySet();
    private static final Set<Watcher> WATCHERS = ConcurrentHashMap.newKeySet();

    private record Watcher(long cluster, Runnable task) {}

    private DeletedClusters() {}

    static void add(long cluster) {
        if (cluster == 0) return;
        DELETED.add(cluster);
        for (Watcher watcher : WATCHERS) if (watcher.cluster == cluster) watcher.task.run();
    }

    /** Runs the task, perhaps twice, if the cluster has been deleted or is before the future completes. */
    static void watch(long cluster, CompletableFuture<?> until, Runnable task) {
        Watcher watcher = new Watcher(cluster, task);
        // Each side writes before it reads, so a deletion at this moment is not missed.
        WATCHERS.add(watcher);
        var unused = until.thenRun(() -> WATCHERS.remove(watcher));
        if (DELETED.contains(cluster)) task.run();
    }
}
