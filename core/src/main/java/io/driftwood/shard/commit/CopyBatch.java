package io.driftwood.shard.commit;

import io.driftwood.wire.Refs;

/**
 * Brings many {@link HomeCopies} into the cache together, a level of their paths at a time, as a {@code FetchBatch} does for the shard's
 * own objects. One by one, each would wait for memory twice: for its bucket, and then for its image.
 */
public final class CopyBatch {
    private static final int LEVEL_OBJECTS = 512;

    private final HomeCopies copies;
    private final int shard;

    /** The next level. Each has a note that only the caller understands. */
    private final long[] refs = new long[LEVEL_OBJECTS];

    private final long[] nextNotes = new long[LEVEL_OBJECTS];
    private int added;

    /** The level that has been fetched. */
    private final long[] positions = new long[LEVEL_OBJECTS];

    private final long[] notes = new long[LEVEL_OBJECTS];

    public CopyBatch(HomeCopies copies, int shard) {
        this.copies = copies;
        this.shard = shard;
    }

    /** Takes any 64 bits. Which shard a reference is on is a toss-up, so nothing branches on it. */
    public void add(long ref, long note) {
        if (added == LEVEL_OBJECTS) return;
        refs[added] = ref;
        nextNotes[added] = note;
        added += (-(Refs.shard(ref) ^ shard) & -Refs.shard(ref)) >>> 31;
    }

    /** Fetches the next level, and returns how many of its objects have copies. They are good until the shard next posts. */
    public int fetch() {
        int count = added;
        added = 0;
        if (count == 0 || !copies.locate(refs, positions, count)) return 0;
        int found = 0;
        for (int i = 0; i < count; i++) {
            if (!copies.isAt(positions[i], refs[i])) continue;
            positions[found] = positions[i];
            notes[found++] = nextNotes[i];
        }
        return found;
    }

    public long note(int index) {
        return notes[index];
    }

    /** Null if that copy has no such field. */
    public long ref(int index, int field) {
        return copies.refAt(positions[index], field);
    }
}
