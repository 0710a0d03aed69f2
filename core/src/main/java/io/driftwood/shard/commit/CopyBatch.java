package io.driftwood.shard.commit;

import io.driftwood.heap.FetchBatch;

/**
 * Brings many {@link HomeCopies} into the cache together, a level of their paths at a time, as a {@code FetchBatch} does for the shard's
 * own objects. One by one, each bundle would wait for memory twice: for its bucket, and then for its images.
 */
public final class CopyBatch {
    private static final int LEVEL_OBJECTS = 512;

    private final HomeCopies copies;
    /** The next level. Each has a note that only the caller understands. */
    private final long[] refs = new long[LEVEL_OBJECTS];

    private final long[] nextNotes = new long[LEVEL_OBJECTS];
    private int added;

    /** The level that has been fetched. */
    private final long[] bundles = new long[LEVEL_OBJECTS];

    private final long[] notes = new long[LEVEL_OBJECTS];

    public CopyBatch(HomeCopies copies) {
        this.copies = copies;
    }

    public boolean hasAny() {
        return !copies.isEmpty();
    }

    /** Takes what may be the head of a bundle. */
    public void add(long ref, long note) {
        if (added == LEVEL_OBJECTS) return;
        refs[added] = ref;
        nextNotes[added++] = note;
    }

    /**
     * Fetches the next level, and returns how many of its bundles have only their heads, so that paths may go on from them. Those are good
     * until the shard next applies.
     *
     * @param others is given the objects that have no bundles
     */
    public int fetch(FetchBatch others) {
        int count = added;
        added = 0;
        if (count > 0) copies.fetch(refs, bundles, count);
        int lone = 0;
        for (int i = 0; i < count; i++) {
            if (bundles[i] == HomeCopies.NONE) {
                others.add(refs[i], nextNotes[i]);
            } else if (copies.hasOnlyItsHead(bundles[i])) {
                bundles[lone] = bundles[i];
                notes[lone++] = nextNotes[i];
            }
        }
        return lone;
    }

    public long note(int index) {
        return notes[index];
    }

    /** Null if that copy has no such field. */
    public long ref(int index, int field) {
        return copies.refOfHead(bundles[index], field);
    }
}
