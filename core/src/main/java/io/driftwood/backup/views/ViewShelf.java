package io.driftwood.backup.views;

import io.driftwood.platform.Loop;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The views that a server has, and how long each lasts. One is <em>held</em> while it has a reader, or an operator keeps it. */
final class ViewShelf {
    private static final Logger LOG = LoggerFactory.getLogger(ViewShelf.class);

    /** A follower of changes opens the same view again for each slice. */
    private static final long UNLOAD_AFTER_NS = 60_000_000_000L;

    private static final int MAX_REMEMBERED_ENDS = 1000;

    private final Loop loop;
    private final ViewStore store;
    private final ViewSettings settings;
    private final TreeMap<Long, ServedView> views = new TreeMap<>();
    private final TreeMap<Long, String> ends = new TreeMap<>();

    /** Of any view that it has had. */
    private long latestMs;

    ViewShelf(Loop loop, ViewStore store, ViewSettings settings) {
        this.loop = loop;
        this.store = store;
        this.settings = settings;
    }

    ServedView add(ViewStore.Stored stored) {
        var view = new ServedView(stored, loop, store);
        views.put(stored.instantMs(), view);
        latestMs = Math.max(latestMs, stored.instantMs());
        return view;
    }

    long latestMs() {
        return latestMs;
    }

    /** The oldest first. */
    Collection<ServedView> all() {
        return views.values();
    }

    @Nullable
    ServedView at(long instantMs) {
        return views.get(instantMs);
    }

    @Nullable
    ServedView asOf(long instantMs) {
        Map.Entry<Long, ServedView> found = views.floorEntry(instantMs);
        return found == null ? null : found.getValue();
    }

    String whyNoneAt(long instantMs) {
        String why = ends.get(instantMs);
        String view = "view of " + Instant.ofEpochMilli(instantMs);
        return why == null ? "the server has no " + view + ". It may have ended" : "the " + view + " has ended: " + why;
    }

    String whyNoneAsOf(long instantMs) {
        if (views.isEmpty()) return "the server has no view";
        return "the server has no view as old as " + Instant.ofEpochMilli(instantMs) + ". Its oldest is of "
                + Instant.ofEpochMilli(views.firstKey());
    }

    /**
     * Their readers must just have been counted.
     *
     * @param isNextOverdue the latest then stays, since it may be all that is left of a cluster that has failed
     */
    void tidy(boolean isNextOverdue) {
        long readCount = all().stream().filter(view -> view.readers > 0).count();
        for (ServedView view : List.copyOf(all())) {
            long ageMs = store.nowMs() - view.instantMs();
            boolean isSpared = view.isKept || (isNextOverdue && view.instantMs() == views.lastKey());
            boolean isOld = !isSpared && ageMs > settings.keep().toMillis();
            if (view.isBeyondUse()) end(view, view.trouble());
            else if (isOld && !view.isBeingRead() && !view.mayBeResumed())
                end(view, "it was older than the server's --keep");
            else if (isOld && ageMs > settings.hold().toMillis()) end(view, "it was older than the server's --hold");
            else if (view.readers == 0 && loop.nanoTime() - view.usedNs > UNLOAD_AFTER_NS) view.unload();
            var heap = view.heap();
            if (heap != null) heap.setCacheBytes(view.readers == 0 ? 0 : settings.cacheBytes() / readCount);
        }
    }

    /**
     * Ends the oldest unheld views until so many more bytes fit, and returns how many do. It ends none in vain.
     *
     * @throws IllegalStateException if they can't fit
     */
    long makeRoom(long bytes) {
        List<ServedView> unheld = all().stream()
                .filter(view -> !view.isKept && !view.isBeingRead())
                .toList();
        long room = settings.diskBytes().getAsLong() - bytesOf(all());
        if (room + bytesOf(unheld) < bytes)
            throw new IllegalStateException(
                    "a view needs " + bytes + " bytes or more, and the server's --disk has only "
                            + Math.max(0, room + bytesOf(unheld)) + " beside the views that are being read or kept");
        for (ServedView view : unheld) {
            if (room >= bytes) break;
            room += view.bytes();
            end(view, "a later view needed its room");
        }
        return room;
    }

    private static long bytesOf(Collection<ServedView> some) {
        return some.stream().mapToLong(ServedView::bytes).sum();
    }

    private void end(ServedView view, String why) {
        var _ = remove(view, why).exceptionally(failure -> {
            LOG.error(
                    "The view of {} can't be deleted: {}",
                    Instant.ofEpochMilli(view.instantMs()),
                    failure.getMessage());
            return null;
        });
    }

    /** It ends at once. The result completes when no crash can bring it back. */
    CompletableFuture<?> remove(ServedView view, String why) {
        views.remove(view.instantMs());
        ends.put(view.instantMs(), why);
        if (ends.size() > MAX_REMEMBERED_ENDS) ends.pollFirstEntry();
        view.end();
        LOG.info("The view of {} has ended: {}", Instant.ofEpochMilli(view.instantMs()), why);
        return store.delete(view.instantMs());
    }
}
