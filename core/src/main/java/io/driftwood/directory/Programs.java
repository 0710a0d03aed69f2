package io.driftwood.directory;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated list of programs. Ids are given out in order, so one that is not listed any more has expired. */
final class Programs {
    /** With {@link #MAX_NAME_CHARS}, this keeps the list within one chunk of a checkpoint. */
    static final int MAX_LIVE = Limit.PROGRAMS.max();

    static final int MAX_NAME_CHARS = 80;

    /** A late copy of a JOIN must not bring back, for a whole lease, a program that has left. */
    private static final int DEPARTURES_KEPT = 4096;

    record Entry(int id, long nonce, String name, LeaseRange lease) {
        void write(Writer out) {
            lease.write(out.i32(id).i64(nonce).string(name));
        }

        static Entry read(Reader in) {
            return new Entry(in.i32(), in.i64(), in.string(), LeaseRange.read(in));
        }
    }

    private final TreeMap<Integer, Entry> live = new TreeMap<>();
    private final ArrayDeque<Entry> departed = new ArrayDeque<>();
    private final Map<Long, Entry> byNonce = new HashMap<>();
    private int highest;
    private @Nullable ExpiredPrograms fence;

    void join(long nonce, String name, LeaseRange lease) {
        if (byNonce.containsKey(nonce) || live.size() >= MAX_LIVE || highest == Integer.MAX_VALUE) return;
        Entry entry = new Entry(++highest, nonce, name, lease);
        live.put(entry.id, entry);
        byNonce.put(nonce, entry);
        fence = null;
    }

    /** Returns whether it was live until now. */
    boolean expire(int id) {
        Entry entry = live.remove(id);
        if (entry == null) return false;
        departed.add(new Entry(id, entry.nonce, "", entry.lease));
        if (departed.size() > DEPARTURES_KEPT) byNonce.remove(departed.remove().nonce);
        fence = null;
        return true;
    }

    /** Counts every id up to this one as given out. */
    void skipTo(int id) {
        highest = Math.max(highest, id);
        fence = null;
    }

    int highest() {
        return highest;
    }

    @Nullable
    Entry live(int id) {
        return live.get(id);
    }

    /** In order of id. */
    Collection<Entry> all() {
        return live.values();
    }

    /** The program that joined with this nonce, which may have expired since. */
    @Nullable
    Entry joinedWith(long nonce) {
        return byNonce.get(nonce);
    }

    ExpiredPrograms fence() {
        if (fence == null)
            fence = new ExpiredPrograms(
                    highest, live.keySet().stream().mapToInt(id -> id).toArray());
        return fence;
    }

    void write(Writer out) {
        out.i32(highest).list(live.values(), Entry::write).list(departed, Entry::write);
    }

    void restore(Reader in) {
        skipTo(in.i32());
        for (Entry entry : in.list(Entry::read)) live.put(entry.id, entry);
        departed.addAll(in.list(Entry::read));
        for (Entry entry : live.values()) byNonce.put(entry.nonce, entry);
        for (Entry entry : departed) byNonce.put(entry.nonce, entry);
    }
}
