package io.driftwood.raft;

import io.driftwood.storage.Packed;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A leader's latest entries as it proposed them, so that it need not unpack them to apply them. Any may be missing. */
final class OwnEntries {
    private static final int MAX_ENTRIES = 16;
    private static final int MAX_ENTRY_BYTES = 96 << 10;

    private static final class Entry {
        long index;
        byte[] bytes = {};
        int length;
    }

    private final ArrayDeque<Entry> kept = new ArrayDeque<>();
    private final ArrayDeque<Entry> spare = new ArrayDeque<>();
    private final Packed view = new Packed();

    /** @param appliedIndex the entry after it may be being read, since a state machine may propose as it applies */
    void add(long index, byte[] bytes, int length, long appliedIndex) {
        while (!kept.isEmpty() && kept.getFirst().index <= appliedIndex) spare.push(kept.removeFirst());
        if (kept.size() == MAX_ENTRIES || length > MAX_ENTRY_BYTES) return;
        Entry entry = spare.isEmpty() ? new Entry() : spare.pop();
        if (entry.bytes.length < length) entry.bytes = new byte[Math.min(2 * length, MAX_ENTRY_BYTES)];
        System.arraycopy(bytes, 0, entry.bytes, 0, length);
        entry.index = index;
        entry.length = length;
        kept.addLast(entry);
    }

    /** The result is lent until the next call. Earlier entries must have been applied. */
    @Nullable
    Packed get(long index) {
        while (!kept.isEmpty() && kept.getFirst().index < index) spare.push(kept.removeFirst());
        Entry entry = kept.peekFirst();
        return entry == null || entry.index != index ? null : view.plain(entry.bytes, 0, entry.length);
    }

    /** When the term ends, since another leader may put other entries at their indexes. */
    void clear() {
        kept.clear();
        spare.clear();
    }
}
