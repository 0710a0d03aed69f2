package io.driftwood.gc;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.ScanBatch;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A trace's colours, the grey objects that are being scanned, and their edges. It copies the edges, follows them, and picks the next
 * objects. G15: it shares nothing with the loop but what it reads through the heap's gate, so all of it can be lent to another thread.
 *
 * <p>It has no mark stack. An object is grey while it is marked and not scanned, and a cursor goes round the slots and takes the
 * grey ones in batches, like the finger of HotSpot's concurrent collectors. Objects lie in the order of their slots, so memory
 * is read mostly in order, where a stack would miss the cache and the TLB for nearly every object.
 */
final class Wavefront implements ScanBatch.Destination {
    /** So many edges are sifted at a time, and stay in the cache meanwhile. */
    static final int MAX_STEP = 1024;

    private static final int MAX_IDLE_LENGTH = 1 << 16;

    final Bitmap marked = new Bitmap();

    /** The black objects, and those of the batch. Only a word whose roots have been taken is complete. */
    final Bitmap scanned = new Bitmap();

    /** Every word that has a grey object, and perhaps others. */
    private final GreyWords greyWords = new GreyWords();

    /** The word at which the search for grey objects goes on, or {@link GreyWords#NONE} if there are none. */
    private int cursor = GreyWords.NONE;

    private int lastPickedWord;

    /** How many words the heap had at the start. Any later one has only new objects. */
    int words;

    /** The slots that are being scanned. The edges of the first few have been copied, and of fewer still have been followed. */
    int[] batch = {};

    int picked;
    int copied;
    int followed;
    /** Those from here on that have not been copied were too wide for that, and are left to the tracer. */
    int narrow;

    long[] edges = {};

    int edgeCount;
    private int followedEdges;
    /** The edges that have been followed, have left the shard, and have passed the sieve. */
    long[] leaving = {};

    int remoteCount;

    /** Slots that are to be shaded. */
    IntArrayList shades = new IntArrayList();

    private final int shard;
    private final ScanBatch scans;
    private final long[] locals = new long[MAX_STEP];
    private final long[] remotes = new long[MAX_STEP];
    private Tracer.Sieve sieve = Tracer.Sieve.KEEPS_NONE;

    Wavefront(int shard, ScanBatch scans) {
        this.shard = shard;
        this.scans = scans;
    }

    void begin(int heapWords, Tracer.Sieve remoteSieve) {
        marked.clearAll();
        scanned.clearAll();
        greyWords.reset(heapWords);
        words = heapWords;
        sieve = remoteSieve;
        cursor = 0;
        lastPickedWord = 0;
        picked = narrow = copied = followed = 0;
        edgeCount = remoteCount = followedEdges = 0;
        shades.clear();
    }

    boolean hasGrey() {
        return cursor != GreyWords.NONE || followed < picked || edgeCount > 0 || !shades.isEmpty();
    }

    void markBlack(int word, long bits) {
        marked.setAll(word, bits);
        scanned.setAll(word, bits);
    }

    void shade(int slot) {
        if (!marked.get(slot)) reach(slot);
    }

    /** The slot may yet turn out to be black or free, when the roots of its word are taken. */
    private void reach(int slot) {
        if (slot >>> 6 >= words) return;
        marked.set(slot);
        greyWords.add(slot >>> 6);
        cursor = Math.max(cursor, 0);
    }

    /** Returns whether the word still has a white object. */
    boolean takeRoots(int word, long greyRoots, long blackRoots) {
        long black = scanned.word(word) | blackRoots;
        long reached = marked.word(word) | greyRoots | black;
        marked.setWord(word, reached);
        scanned.setWord(word, black);
        if (reached != black) greyWords.add(word);
        return reached != -1;
    }

    /** Takes the next batch, once the last has been followed. */
    void pick(int most) {
        int count = 0;
        for (int word = Math.max(cursor, 0), looked = 0; count < most && looked < most; looked++) {
            word = greyWords.next(word);
            if (word == GreyWords.NONE) break;
            if (batch.length < count + 64) batch = Arrays.copyOf(batch, 2 * count + 64);
            long grey = marked.word(word) & ~scanned.word(word);
            long left = grey;
            for (; left != 0 && count < most; left &= left - 1)
                batch[count++] = 64 * word + Long.numberOfTrailingZeros(left);
            scanned.setAll(word, grey & ~left);
            if (left == 0) greyWords.remove(word);
            lastPickedWord = word;
        }
        picked = narrow = count;
        copied = followed = 0;
    }

    @Override
    public int end() {
        return edgeCount;
    }

    @Override
    public long[] roomFor(int more) {
        if (edges.length < edgeCount + more) edges = Arrays.copyOf(edges, (edgeCount + more) * 3 / 2);
        return edges;
    }

    /**
     * Copies the edges of the next few narrow objects, and returns how many objects and edges that was. If the heap was changing, it
     * has done nothing, and returns {@link ScanBatch#SHUT_OUT}.
     */
    int copy(int most) {
        int first = copied;
        int count = Math.min(most, narrow - first);
        int refs = scans.copyRefs(batch, first, count, this);
        if (refs == ScanBatch.SHUT_OUT) return refs;
        edgeCount += refs;
        copied += count;
        for (int i = scans.hasLeftAnyOut() ? count - 1 : -1; i >= 0; i--) {
            if (!scans.isLeftOut(i)) continue;
            swap(first + i, --copied);
            swap(copied, --narrow);
        }
        return count + refs;
    }

    private void swap(int one, int other) {
        int slot = batch[one];
        batch[one] = batch[other];
        batch[other] = slot;
    }

    /** Takes the next object that was too wide, once all the others have been copied. */
    int takeWide() {
        narrow++;
        return batch[copied++];
    }

    /**
     * Follows up to so many of the edges, and returns whether any are left. Where an edge leads, and whether that is marked, is a
     * toss-up. A branch on either would stop the processor at each cache miss, so the edges are sifted by counting.
     *
     * @param exists if given, only the local edges that pass it are followed
     */
    boolean follow(int most, @Nullable LongPredicate exists) {
        int from = followedEdges;
        int count = Math.min(most, edgeCount - from);
        int localCount = 0;
        for (int i = 0; i < count; i++) {
            long ref = edges[from + i];
            locals[localCount] = ref;
            remotes[i - localCount] = ref;
            localCount += 1 - Integer.signum(Refs.shard(ref) ^ shard);
        }
        int kept = sieve.sift(remotes, count - localCount);
        if (leaving.length < remoteCount + kept) leaving = Arrays.copyOf(leaving, 2 * remoteCount + kept);
        System.arraycopy(remotes, 0, leaving, remoteCount, kept);
        remoteCount += kept;
        reachWhites(localCount, exists);
        followedEdges += count;
        if (followedEdges < edgeCount) return true;
        edgeCount = followedEdges = 0;
        return false;
    }

    private void reachWhites(int count, @Nullable LongPredicate exists) {
        int whites = 0;
        for (int i = 0; i < count; i++) {
            long ref = locals[i];
            locals[whites] = ref;
            whites += 1 - marked.bit(Refs.slot(ref));
        }
        for (int i = 0; i < whites; i++) if (exists == null || exists.test(locals[i])) reach(Refs.slot(locals[i]));
    }

    /** Takes up to so many of the shades, and returns how many that was. */
    int takeShades(int most) {
        int count = Math.min(Math.min(most, MAX_STEP), shades.size());
        for (int i = 0; i < count; i++) locals[i] = Refs.of(shard, shades.popInt(), 0);
        reachWhites(count, null);
        return count;
    }

    /** The edges of all that has been copied have been followed, but perhaps for the last object, which is wide. */
    void endFollowing(boolean isInWide) {
        followed = isInWide ? copied - 1 : copied;
        // The cursor goes on, so that what is behind it gathers. To go back would find few objects in each word and
        // line.
        cursor = greyWords.next(lastPickedWord);
    }

    /** Lets go of the room that a rare, large loan took. Nothing may be grey. */
    void trim() {
        if (edges.length > MAX_IDLE_LENGTH) edges = new long[0];
        if (leaving.length > MAX_IDLE_LENGTH) leaving = new long[0];
        if (shades.capacity() > MAX_IDLE_LENGTH) shades = new IntArrayList();
    }

    long sizeBytes() {
        return marked.sizeBytes()
                + scanned.sizeBytes()
                + greyWords.sizeBytes()
                + (long) Integer.BYTES * (batch.length + shades.capacity())
                + (long) Long.BYTES * (edges.length + leaving.length);
    }
}
