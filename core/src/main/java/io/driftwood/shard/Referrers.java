package io.driftwood.shard;

import io.driftwood.heap.ForwarderLayout;
import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds what on this shard points to some objects, for an operator. It scans in slices, and changes nothing. */
final class Referrers {
    private static final int SLICE_WORK = 4096;
    private static final int MAX_REPORTED = 1 << 18;
    private static final int MAX_UNLISTED = 16;

    /** What a list takes even if it is empty, in references. */
    private static final int LIST_WORDS = 4;

    private final ShardState state;

    /** What each program marked here in the latest cycle, which may be other shards' objects (G17). Nowhere else does a shard learn what programs hold. */
    private final Map<Integer, List<long[]>> reports = new TreeMap<>();

    /** The programs of whose reports only a part is kept. */
    private final Set<Integer> unlisted = new TreeSet<>();

    private long reportsCycle;
    private int reportedCount;

    private @Nullable Consumer<List<Referrer>> asker;
    private long[] targets = {};
    private List<Referrer> found = new ArrayList<>();
    private int slot;
    private int field;

    Referrers(ShardState state) {
        this.state = state;
    }

    void reported(int program, long cycle, long[] refs) {
        // Only the latest cycle's reports are kept, so a false number would hide all others.
        if (cycle > state.collector.cycle()) return;
        forgetReportsBefore(cycle);
        if (cycle < reportsCycle) return;
        if (reportedCount + refs.length > MAX_REPORTED) {
            if (unlisted.size() < MAX_UNLISTED) unlisted.add(program);
            return;
        }
        reportedCount += LIST_WORDS + refs.length;
        reports.computeIfAbsent(program, _ -> new ArrayList<>()).add(refs);
    }

    private void forgetReportsBefore(long cycle) {
        if (cycle <= reportsCycle) return;
        reportsCycle = cycle;
        reportedCount = 0;
        reports.clear();
        unlisted.clear();
    }

    /** Replaces any other search, unless that is the same question again. */
    void find(long[] sortedTargets, Consumer<List<Referrer>> answer) {
        boolean isRepeat = asker != null && Arrays.equals(targets, sortedTargets);
        asker = answer;
        if (isRepeat) return;
        targets = sortedTargets;
        found = new ArrayList<>();
        slot = 0;
        field = 0;
        for (int program : unlisted) found.add(Referrer.root(Refs.NULL, Referrer.Kind.UNLISTED_PROGRAM, program, ""));
        state.pins.forEachRoot((name, ref) -> offer(ref, Referrer.Kind.ROOT, 0, name));
        state.pins.forEachFormerTarget((name, ref) -> offer(ref, Referrer.Kind.FORMER_ROOT, 0, name));
        state.pins.forEachTicket(ticket -> offer(ticket.ref(), Referrer.Kind.TICKET, ticket.number(), ""));
        state.outgoing.forEachPin(ref -> offer(ref, Referrer.Kind.MIGRATION, 0, ""));
        state.incoming.forEachPin(ref -> offer(ref, Referrer.Kind.MIGRATION, 0, ""));
        state.outbox.forEachPin(ref -> offer(ref, Referrer.Kind.TRANSACTION, 0, ""));
        state.participant.forEachPin(ref -> offer(ref, Referrer.Kind.TRANSACTION, 0, ""));
        // One is enough, and each would take the place of a path to a named root.
        Arrays.stream(targets)
                .filter(state.collector.held()::holds)
                .limit(1)
                .forEach(ref -> offer(ref, Referrer.Kind.HOLD, 0, ""));
        reports.forEach((program, held) -> {
            if (state.collector.isFenced(program)) return;
            for (long[] refs : held) for (long ref : refs) offer(ref, Referrer.Kind.PROGRAM, program, "");
        });
    }

    private void offer(long ref, Referrer.Kind kind, long holder, String name) {
        if (isWanted(ref)) found.add(Referrer.root(ref, kind, holder, name));
    }

    private boolean isWanted(long ref) {
        return Arrays.binarySearch(targets, ref) >= 0 && found.size() < Referrer.MAX_LISTED;
    }

    /** Returns whether it did anything. */
    boolean slice() {
        // G17: no program may have reported to this shard, though it holds objects here.
        if (state.collector.hasAllReports()) forgetReportsBefore(state.collector.cycle());
        if (asker == null) return false;
        Heap heap = state.heap;
        for (int work = 0; work < SLICE_WORK; work++) {
            if (slot == heap.slotCount() || found.size() == Referrer.MAX_LISTED) {
                asker.accept(found);
                asker = null;
                break;
            }
            long header = heap.header(slot);
            if (field >= ObjectLayout.refs(header)) {
                slot++;
                field = 0;
                continue;
            }
            long ref = heap.getRef(slot, field);
            if (isWanted(ref))
                found.add(new Referrer(
                        ref,
                        Referrer.Kind.OBJECT,
                        ForwarderLayout.holderOf(heap, slot, field),
                        field,
                        ObjectLayout.type(header),
                        ""));
            field++;
        }
        return true;
    }
}
