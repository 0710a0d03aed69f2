package io.driftwood.gc;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.heap.ScanBatch;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * Incremental tri-colour marking (Dijkstra et al.) of one shard. It follows local edges in slices, and hands remote ones
 * on. Both kinds of collection use one.
 *
 * <p>It has no mark stack. An object is grey while it is marked and not scanned, and a cursor goes round the slots and takes the
 * grey ones in batches, like the finger of HotSpot's concurrent collectors. Objects lie in the order of their slots, so memory
 * is read mostly in order, where a stack would miss the cache and the TLB for nearly every object.
 */
public final class Tracer {
    /** Objects are fetched this many at a time, so that their cache misses overlap. */
    private static final int BATCH = 128;

    /** An object with more references than this is scanned a piece at a time, from a copy. No table is. */
    private static final int PIECE = TableLayout.MAX_ENTRIES + 1;

    /** What it counts as, in objects and references, to take one word of roots. */
    private static final int WORK_PER_WORD = 4;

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

    /** The black objects. Only a word whose roots have been taken is complete. */
    private final Bitmap scanned = new Bitmap();

    /** Every word that has a grey object, and perhaps others. */
    private final GreyWords greyWords = new GreyWords();

    /** The word at which the search for grey objects goes on, or {@link GreyWords#NONE} if there are none. */
    private int cursor = GreyWords.NONE;

    /** The words whose roots have been taken, and how many there were to take. Any later one has only new objects. */
    private int takenWords = ALL_TAKEN;

    private int wordsAtStart;
    private RootProvider.@Nullable PinWalk pins;
    private boolean sawWhite;

    private final int[] batch = new int[BATCH];
    private final ScanBatch fetched;

    /** The references of a batch. Between two batches there are none, so all that is grey is where it can be seen. */
    private final long[] edges = new long[4 * PIECE];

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
        scanned.clearAll();
        greyWords.reset(heap.words());
        takenWords = 0;
        wordsAtStart = heap.words();
        sawWhite = false;
        cursor = 0;
        dropWide();
    }

    public void setScansGarbage(boolean scans) {
        scansGarbage = scans;
    }

    /** A generation costs a cache miss. Unless objects have been lost, only garbage has stale edges, and to keep more is safe. */
    public boolean checksGenerations() {
        return scansGarbage || heap.era() > 0;
    }

    /** Grey and black alike. Do not change it. */
    public Bitmap marked() {
        return marked;
    }

    /** For objects that have just been allocated. */
    public void markBlack(int word, long bits) {
        marked.setAll(word, bits);
        scanned.setAll(word, bits);
    }

    public boolean hasGrey() {
        return cursor != GreyWords.NONE || isInWide();
    }

    public boolean hasTakenRoots() {
        return takenWords == ALL_TAKEN;
    }

    /** The objects that are black at this instant. Later tracing does not show in it. */
    public Bitmap scannedSoFar() {
        Bitmap black = scanned.snapshot();
        if (isInWide()) black.clear(wideSlot);
        return black;
    }

    /** Whether it has turned out that every object is a root. */
    public boolean hasOnlyRoots() {
        return takenWords == ALL_TAKEN && !sawWhite;
    }

    /** Turns an object grey, unless it is marked already. */
    public void shade(int slot) {
        if (!marked.get(slot)) reach(slot);
    }

    /** The slot may yet turn out to be black or free, when the roots of its word are taken. */
    private void reach(int slot) {
        // Any later word has only objects that were marked as they were allocated.
        if (slot >>> 6 >= wordsAtStart) return;
        marked.set(slot);
        greyWords.add(slot >>> 6);
        cursor = Math.max(cursor, 0);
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
        long black = scanned.word(word) | policy.black(word) | ~heap.live().word(word);
        long reached = marked.word(word) | policy.grey(word) | black;
        marked.setWord(word, reached);
        scanned.setWord(word, black);
        if (reached != black) greyWords.add(word);
        sawWhite |= reached != -1;
    }

    private int scanBatch(int budget) {
        int count = fillBatch(Math.min(BATCH, budget));
        fetched.fetch(batch, count);
        int work = Math.max(1, count);
        for (int i = 0; i < count; i++) {
            int refs = fetched.refCount(i);
            if (scansInPieces(refs)) {
                beginWide(batch[i], refs);
                continue;
            }
            if (edgeCount + PIECE > edges.length) followEdges();
            fetched.copyRefs(i, edges, edgeCount);
            edgeCount += refs;
            work += refs;
        }
        followEdges();
        // The cursor is left at the start of the batch, since most objects lie beside those that point to them.
        cursor = greyWords.next(count == 0 ? 0 : batch[0] >>> 6);
        return work;
    }

    private int fillBatch(int most) {
        int count = 0;
        for (int word = cursor, words = 0; count < most && words < most; words++) {
            word = greyWords.next(word);
            if (word == GreyWords.NONE) break;
            long grey = marked.word(word) & ~scanned.word(word);
            long left = grey;
            for (; left != 0 && count < most; left &= left - 1)
                batch[count++] = 64 * word + Long.numberOfTrailingZeros(left);
            scanned.setAll(word, grey & ~left);
            if (left == 0) greyWords.remove(word);
        }
        return count;
    }

    private void beginWide(int slot, int refs) {
        if (isInWide()) {
            scanned.clear(slot);
            greyWords.add(slot >>> 6);
            return;
        }
        // L7: between two pieces a write could shift an edge to behind the scan, and tell no barrier.
        heap.copy(slot, ObjectLayout.refOffset(0), Long.BYTES * refs, wideRefs.truncate(0));
        wideAt = 0;
        wideSlot = slot;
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

    /**
     * Where an edge leads, and whether that is marked, is a toss-up. A branch on either would stop the processor at each
     * cache miss, so the edges are sifted by counting.
     */
    private void followEdges() {
        int locals = handOnRemote(edgeCount);
        edgeCount = 0;
        boolean checksGenerations = checksGenerations();
        int whites = 0;
        for (int i = 0; i < locals; i++) {
            long ref = edges[i];
            edges[whites] = ref;
            whites += 1 - marked.bit(Refs.slot(ref));
        }
        for (int i = 0; i < whites; i++) {
            if (!checksGenerations || heap.contains(edges[i])) reach(Refs.slot(edges[i]));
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
        return marked.sizeBytes() + scanned.sizeBytes() + greyWords.sizeBytes() + wideRefs.length();
    }
}
