package io.driftwood.client.collections;

import static io.driftwood.client.collections.ListPages.FAN_OUT;
import static io.driftwood.client.collections.ListPages.FULL_PAGES;
import static io.driftwood.client.collections.ListPages.INITIAL_SIZE;
import static io.driftwood.client.collections.ListPages.PAGE_SIZE;
import static io.driftwood.client.collections.ListPages.REPAIRED_IN_ERA;
import static io.driftwood.client.collections.ListPages.USED;
import static java.util.Objects.requireNonNull;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.LostException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a list back its shape after a salvage, before a program keeps any of its links: no link is dead, and every page before the end
 * is full. So no other call on a list knows of losses.
 *
 * <ol>
 *   <li>The list ends in its last surviving page that has been used, or where its header says if that is later. A link proves nothing,
 *       since a transaction links pages before it commits. Going from the last page to the first finds the end before it is needed.
 *   <li>A lost part after the end is unlinked.
 *   <li>One before the end is replaced by a part whose fields hold the dead reference. So each of its elements reads as lost, and not
 *       as null, until it is set.
 *   <li>A page before the end that has gone back, or whose link has, is filled up with nulls.
 * </ol>
 *
 * Programs may do this at once, and the next goes on where another died. A link is changed only if it is still the dead one, and nobody
 * appends past a dead link, so all who change one have found the same end. Filling up a page that appends have filled changes nothing.
 */
final class ListRepair {
    private static final Logger LOG = LoggerFactory.getLogger(HeapList.class);

    private final Driftwood heap;
    private final Duration deadline;
    private final View header;
    private final int pageSize;
    private final long initialSize;

    /** The least that the list's size can be, by the header and the pages that have been visited. */
    private long end;

    private boolean mayWrite = true;

    /** A field that leads to the pages from {@code first} up to {@code limit}, and what it held. */
    private record Link(Ref parent, int field, @Nullable Ref target, int first, int limit) {
        boolean isToPage() {
            return limit - first == 1;
        }

        /** For how many pages each field of its branch stands. */
        int stride() {
            return limit - first > FAN_OUT ? FAN_OUT : 1;
        }

        /** The first page of a field of its branch. The header's own branches begin with a field that is not used. */
        int pageAt(int child) {
            return first - first % (stride() * FAN_OUT) + child * stride();
        }
    }

    private ListRepair(Driftwood heap, Duration deadline, View header) {
        this.heap = heap;
        this.deadline = deadline;
        this.header = header;
        pageSize = (int) header.getLong(PAGE_SIZE);
        initialSize = header.getLong(INITIAL_SIZE);
        end = Math.max(initialSize, header.getLong(FULL_PAGES) * pageSize);
    }

    /**
     * Repairs the list if that is due, and returns a size that it has at least.
     *
     * @param deadline for each request
     */
    static long ifDue(Driftwood heap, Duration deadline, View header) {
        long repairedIn = header.longCount() > REPAIRED_IN_ERA ? header.getLong(REPAIRED_IN_ERA) : 0;
        if (repairedIn == heap.era() || !heap.mayBeFromBeforeALoss(header.ref())) return header.getLong(INITIAL_SIZE);
        return new ListRepair(heap, deadline, header).run();
    }

    private long run() {
        repair(List.of(
                new Link(header.ref(), 2, header.getRef(2), FAN_OUT, FAN_OUT * FAN_OUT),
                new Link(header.ref(), 1, header.getRef(1), 1, FAN_OUT),
                new Link(header.ref(), 0, header.getRef(0), 0, 1)));
        if (mayWrite) noteEra();
        return end;
    }

    /** It only spares later programs the walk, so nobody waits for it. */
    private void noteEra() {
        try (Scope scope = heap.scope(deadline)) {
            Batch batch = scope.batch();
            batch.grow(header.ref(), 0, REPAIRED_IN_ERA + 1, 0);
            batch.setLong(header.ref(), REPAIRED_IN_ERA, heap.era());
            var unused = batch.commitAsync();
        }
    }

    /** @param links the last first. Their pages are all asked at once how many elements they have */
    private void repair(List<Link> links) {
        try (Scope scope = heap.scope(deadline)) {
            List<CompletableFuture<Long>> counts =
                    links.stream().map(link -> usedIn(scope, link)).toList();
            for (int each = 0; each < links.size(); each++) repair(scope, links.get(each), counts.get(each));
        }
    }

    private static CompletableFuture<Long> usedIn(Scope scope, Link link) {
        return link.isToPage() && link.target != null
                ? scope.async().getLong(link.target, USED)
                : CompletableFuture.completedFuture(0L);
    }

    private void repair(Scope scope, Link link, CompletableFuture<Long> used) {
        if (link.target == null) {
            // A page that the list began with is full without being made.
            if (Math.max(link.first, initialSize / pageSize) < Math.min(link.limit, end / pageSize))
                relink(scope, link);
            return;
        }
        View branch;
        try {
            if (link.isToPage()) {
                fillUp(scope, link, heap.await(used));
                return;
            }
            branch = scope.read(link.target);
        } catch (LostException lost) {
            relink(scope, link);
            return;
        }
        repair(linksOf(link, branch));
    }

    private static List<Link> linksOf(Link link, View branch) {
        List<Link> links = new ArrayList<>();
        for (int field = FAN_OUT - 1; field >= 0 && link.pageAt(field) >= link.first; field--) {
            int first = link.pageAt(field);
            links.add(new Link(branch.ref(), field, branch.getRef(field), first, first + link.stride()));
        }
        return links;
    }

    private void fillUp(Scope scope, Link link, long used) {
        if (used > 0) end = Math.max(end, (long) link.first * pageSize + used);
        if (used == pageSize || link.first >= end / pageSize) return;
        Ref page = requireNonNull(link.target);
        Batch batch = scope.batch();
        batch.grow(page, pageSize, 1, 0);
        batch.setLong(page, USED, pageSize);
        write(batch::commit);
    }

    /** For a link that is dead, or missing. It then goes on with what is there, which may be another program's. */
    private void relink(Scope scope, Link link) {
        write(() -> scope.compareAndSetRef(link.parent, link.field, link.target, replacementFor(scope, link)));
        if (mayWrite)
            repair(List.of(
                    new Link(link.parent, link.field, scope.getRef(link.parent, link.field), link.first, link.limit)));
    }

    private @Nullable Ref replacementFor(Scope scope, Link link) {
        if (!isBeforeEnd(link.first)) return null;
        Draft part;
        if (link.isToPage()) {
            int used = (int) Math.min(pageSize, end - (long) link.first * pageSize);
            part = Draft.of(Parts.LIST_PAGE, pageSize, 0, 0).longs(used);
            for (int field = 0; field < used; field++) part.setRef(field, link.target);
        } else {
            part = Draft.of(Parts.LIST_BRANCH, FAN_OUT, 0, 0);
            for (int field = 0; field < FAN_OUT; field++)
                if (link.pageAt(field) >= link.first && isBeforeEnd(link.pageAt(field)))
                    part.setRef(field, link.target);
        }
        return scope.allocate(ListPages.placeOf(heap, header.ref(), link.first), part);
    }

    private boolean isBeforeEnd(int page) {
        return (long) page * pageSize < end;
    }

    /** What has survived can still be read in a full heap, and in an open backup, which refuses every write as a bad argument. */
    private void write(Runnable step) {
        if (!mayWrite) return;
        try {
            Parts.reshape(() -> {
                step.run();
                return true;
            });
        } catch (HeapFullException | BadArgumentException refused) {
            mayWrite = false;
            LOG.warn(
                    "The list {} is opened with the damage of a salvage, and calls that meet that will throw. Open it again"
                            + " when it can be repaired: {}",
                    header.ref(),
                    refused.getMessage());
        }
    }
}
