package io.driftwood.gc;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.heap.ScanBatch;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Incremental tri-colour marking (Dijkstra et al.) of one shard. It follows local edges in slices, and hands remote ones
 * on. Both kinds of collection use one. Its mark stack is bounded and overflows into a bitmap, and it takes grey objects
 * in batches, as in Cher, Hosking and Vijaykumar's buffered prefetch.
 */
public final class Tracer {
    private static final int MAX_STACK = 1 << 14;

    /** Objects are fetched this many at a time, so that their cache misses overlap. */
    private static final int BATCH = 64;

    /** An object with more references than this is scanned a piece at a time, from a copy. No table is. */
    private static final int PIECE = TableLayout.MAX_ENTRIES + 1;

    /** What it counts as, in objects and references, to take one word of roots. */
    private static final int WORK_PER_WORD = 4;

    /** The search for a batch in the backlog passes over so many slots at most, and counts as a batch's work. */
    private static final int SEARCH_SLOTS = 1 << 14;

    private static final int MAX_IDLE_COPY_BYTES = 16 << 10;

    private static final int ALL_TAKEN = Integer.MAX_VALUE;

    /** A kind of collection. Its roots are asked for a word at a time, in slices, before anything is scanned. */
    public interface Policy {
        /** The slots to scan. */
        long grey(int word);

        /** The slots that are taken as live without a scan. */
        long black(int word);

        /** Takes edges that leave the shard, and perhaps nulls. It may overwrite the array. */
        void remote(long[] refs, int count);
    }

    private final Heap heap;
    private final Policy policy;
    private final Bitmap marked = new Bitmap();

    /** Grey objects that are not on the stack: the roots at first, and whatever overflows. None is below the cursor. */
    private final Bitmap backlog = new Bitmap();

    private int backlogCursor = -1;

    /** The words whose roots have been taken, and how many there were to take. Any later one has only new objects. */
    private int takenWords = ALL_TAKEN;

    private int wordsAtStart;
    private RootProvider.@Nullable PinWalk pins;
    private boolean sawWhite;

    private int[] stack = new int[BATCH];
    private int depth;
    private final int[] batch = new int[BATCH];
    private final ScanBatch fetched;

    /** The references of a batch. Between two batches there are none, so all that is grey is where it can be seen. */
    private final long[] edges = new long[2 * PIECE];

    private final long[] remoteEdges = new long[edges.length];
    private int edgeCount;

    /** Q2: pre-outage garbage is a root of every partial cycle, and its stale edges must not keep the slots' new objects. */
    private boolean scansGarbage;

    /** The references that the wide object which is being scanned had at the start, and how far it has got. */
    private final Writer wideRefs = new Writer();

    private int wideAt;
    private int wideSlot;

    public Tracer(Heap heap, Policy policy) {
        this.heap = heap;
        this.policy = policy;
        this.fetched = new ScanBatch(heap, BATCH);
    }

    static boolean scansInPieces(int refs) {
        return refs > PIECE;
    }

    /** Starts afresh. From now on, whatever is allocated must be marked. */
    public void begin(RootProvider.@Nullable PinWalk roots) {
        pins = roots;
        marked.clearAll();
        backlog.clearAll();
        takenWords = 0;
        wordsAtStart = heap.words();
        sawWhite = false;
        backlogCursor = 0;
        depth = 0;
        dropWide();
    }

    public void setScansGarbage(boolean scans) {
        scansGarbage = scans;
    }

    /** Grey and black alike. Do not change it. */
    public Bitmap marked() {
        return marked;
    }

    /** For objects that have just been allocated. */
    public void markBlack(int word, long bits) {
        marked.setAll(word, bits);
    }

    public boolean hasGrey() {
        return depth > 0 || isInWide() || backlogCursor >= 0;
    }

    public boolean hasTakenRoots() {
        return takenWords == ALL_TAKEN;
    }

    /** The objects that are black at this instant, by the word. Later tracing does not show in it. */
    public IntToLongFunction scannedSoFar() {
        while (depth > 0) postpone(stack[--depth]);
        Bitmap reached = marked.snapshot();
        Bitmap grey = backlog.snapshot();
        if (isInWide()) grey.set(wideSlot);
        return word -> reached.word(word) & ~grey.word(word);
    }

    /** Whether it has turned out that every object is a root. */
    public boolean hasOnlyRoots() {
        return takenWords == ALL_TAKEN && !sawWhite;
    }

    /** Turns an object grey, unless it is marked already. */
    public void shade(int slot) {
        if (slot >>> 6 < takenWords) reach(slot);
        // Not on the stack yet, for it may turn out to be black, or a free slot.
        else if (!marked.get(slot)) backlog.set(slot);
    }

    private void reach(int slot) {
        if (marked.get(slot)) return;
        marked.set(slot);
        push(slot);
    }

    private void push(int slot) {
        if (depth == stack.length) {
            if (depth == MAX_STACK) {
                postpone(slot);
                return;
            }
            stack = Arrays.copyOf(stack, 2 * depth);
        }
        stack[depth++] = slot;
    }

    private void postpone(int slot) {
        backlog.set(slot);
        if (backlogCursor < 0 || slot < backlogCursor) backlogCursor = slot;
    }

    /** Scans until about so many objects and references have been visited, or nothing is grey. */
    public void scan(int budget) {
        while (budget > 0 && pins != null) budget -= takePins(pins, Math.min(BATCH, budget));
        for (; budget > 0 && takenWords < wordsAtStart; budget -= WORK_PER_WORD) takeRoots(takenWords++);
        if (pins != null || takenWords < wordsAtStart) return;
        takenWords = ALL_TAKEN;
        while (budget > 0 && hasGrey()) budget -= isInWide() ? scanWide(budget) : scanBatch(budget);
        if (!hasGrey()) dropWide();
    }

    /** Like the fields of a wide object: a pin that has gone since the start has been through the barrier. */
    private int takePins(RootProvider.PinWalk walk, int most) {
        int count = walk.next(edges, most);
        if (count < most) pins = null;
        for (int i = 0, locals = handOnRemote(count); i < locals; i++)
            if (Refs.slot(edges[i]) < heap.slotCount() && !heap.isLost(edges[i])) shade(Refs.slot(edges[i]));
        return count;
    }

    private void takeRoots(int word) {
        // A free slot counts as marked, as whatever is allocated in it will be.
        long black = marked.word(word) | policy.black(word) | ~heap.live().word(word);
        long grey = (backlog.word(word) | policy.grey(word)) & ~black;
        marked.setWord(word, black | grey);
        backlog.setWord(word, grey);
        sawWhite |= (black | grey) != -1;
    }

    private int scanBatch(int budget) {
        int most = Math.min(BATCH, budget);
        // The backlog waits for an empty stack, or a wide object that was put back would be fetched again and again.
        boolean searches = depth == 0;
        int count = searches ? fillFromBacklog(most) : fillFromStack(most);
        fetched.fetch(batch, count);
        int work = searches ? most : count;
        for (int i = 0; i < count; i++) {
            int refs = fetched.refCount(i);
            if (!scansInPieces(refs)) {
                gather(i, refs);
                work += refs;
            } else if (!isInWide()) {
                // L7: between two pieces a write could shift an edge to behind the scan, and tell no barrier.
                heap.copy(batch[i], ObjectLayout.refOffset(0), Long.BYTES * refs, wideRefs.truncate(0));
                wideAt = 0;
                wideSlot = batch[i];
            } else {
                postpone(batch[i]);
            }
        }
        followEdges();
        return work;
    }

    private int fillFromStack(int most) {
        int count = 0;
        while (count < most && depth > 0) batch[count++] = stack[--depth];
        return count;
    }

    private int fillFromBacklog(int most) {
        int count = 0;
        int limit = Math.min(heap.slotCount(), backlogCursor + SEARCH_SLOTS);
        while (count < most) {
            backlogCursor = backlog.next(backlogCursor, limit);
            if (backlogCursor == limit) break;
            backlog.clear(backlogCursor);
            batch[count++] = backlogCursor;
        }
        if (backlogCursor == heap.slotCount()) backlogCursor = -1;
        return count;
    }

    private boolean isInWide() {
        return wideAt < wideRefs.length();
    }

    private void dropWide() {
        wideRefs.reset(MAX_IDLE_COPY_BYTES);
        wideAt = 0;
    }

    /** G8: an edge that the object has lost since it was copied has been through the barrier. */
    private int scanWide(int budget) {
        int count = Math.min((wideRefs.length() - wideAt) / Long.BYTES, Math.min(PIECE, budget));
        for (; edgeCount < count; wideAt += Long.BYTES) edges[edgeCount++] = Bytes.i64(wideRefs.array(), wideAt);
        followEdges();
        return count;
    }

    private void gather(int index, int refs) {
        if (edgeCount + refs > edges.length) followEdges();
        for (int field = 0; field < refs; field++) edges[edgeCount++] = fetched.ref(index, field);
    }

    /**
     * Where an edge leads, and whether that is marked, is a toss-up. A branch on either would stop the processor at each
     * cache miss, so the edges are sifted by counting.
     */
    private void followEdges() {
        int locals = handOnRemote(edgeCount);
        edgeCount = 0;
        boolean checksGenerations = scansGarbage || heap.era() > 0;
        int whites = 0;
        for (int i = 0; i < locals; i++) {
            long ref = edges[i];
            edges[whites] = ref;
            whites += 1 - marked.bit(Refs.slot(ref));
        }
        for (int i = 0; i < whites; i++) {
            int slot = Refs.slot(edges[i]);
            // Its generation costs a cache miss. Unless objects have been lost, only garbage has stale local edges, and
            // keeping is safe.
            if (slot < heap.slotCount() && (!checksGenerations || heap.contains(edges[i]))) reach(slot);
        }
    }

    /** Of so many edges, leaves only the local ones, and returns how many those are. */
    private int handOnRemote(int count) {
        int locals = 0;
        for (int i = 0; i < count; i++) {
            long ref = edges[i];
            edges[locals] = ref;
            remoteEdges[i - locals] = ref;
            locals += 1 - Integer.signum(Refs.shard(ref) ^ heap.shard());
        }
        policy.remote(remoteEdges, count - locals);
        return locals;
    }

    public long residentBytes() {
        return marked.sizeBytes() + backlog.sizeBytes() + wideRefs.length();
    }
}
