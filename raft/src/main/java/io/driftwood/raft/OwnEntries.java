package io.driftwood.raft;

import io.driftwood.storage.Packed;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The entries that a leader has been {@link Group#proposeAndLend lent}, so that it need not unpack them to apply them. */
final class OwnEntries {
    private static final class Entry {
        final Packed bytes = new Packed();
        long index;
    }

    private final ArrayDeque<Entry> lent = new ArrayDeque<>();
    private final ArrayDeque<Entry> spare = new ArrayDeque<>();

    void add(long index, byte[] bytes, int length) {
        Entry entry = spare.isEmpty() ? new Entry() : spare.pop();
        entry.index = index;
        entry.bytes.plain(bytes, 0, length);
        lent.addLast(entry);
    }

    /** Null unless it was lent. Earlier entries must have been applied. */
    @Nullable
    Packed get(long index) {
        while (!lent.isEmpty() && lent.getFirst().index < index) spare.push(lent.removeFirst());
        Entry entry = lent.peekFirst();
        return entry == null || entry.index != index ? null : entry.bytes;
    }

    /** When the term ends, since another leader may put other entries at their indexes. */
    void clear() {
        lent.clear();
        spare.clear();
    }
}
