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
public final class ProgramTable {
    /** With {@link #MAX_NAME_CHARS}, this keeps the list within one chunk of a checkpoint. */
    public static final int MAX_LIVE = Limit.PROGRAMS.max();

    public static final int MAX_NAME_CHARS = 80;

    /** A late copy of a JOIN must not bring back, for a whole lease, a program that has left. */
    private static final int DEPARTURES_KEPT = 4096;

    public record ProgramEntry(int id, long nonce, String name, int token, int newestProtocol, LeaseRange lease) {
        void write(Writer out) {
            lease.write(out.i32(id).i64(nonce).string(name).i32(token).u16(newestProtocol));
        }

        static ProgramEntry read(Reader in) {
            return new ProgramEntry(in.i32(), in.i64(), in.string(), in.i32(), in.u16(), LeaseRange.read(in));
        }
    }

    private final TreeMap<Integer, ProgramEntry> live = new TreeMap<>();
    private final ArrayDeque<ProgramEntry> departed = new ArrayDeque<>();
    private final Map<Long, ProgramEntry> byNonce = new HashMap<>();
    private final Map<Integer, Integer> usersOfToken = new HashMap<>();
    private int highest;
    private @Nullable ExpiredPrograms fence;

    void join(long nonce, String name, int token, int newestProtocol, LeaseRange lease) {
        if (byNonce.containsKey(nonce) || live.size() >= MAX_LIVE || highest == Limit.PROGRAM_IDS.max()) return;
        ProgramEntry entry = new ProgramEntry(++highest, nonce, name, token, newestProtocol, lease);
        add(entry);
        byNonce.put(nonce, entry);
        fence = null;
    }

    void setLease(int id, LeaseRange lease) {
        ProgramEntry old = live.get(id);
        if (old == null) return;
        ProgramEntry entry = new ProgramEntry(id, old.nonce, old.name, old.token, old.newestProtocol, lease);
        live.put(id, entry);
        byNonce.put(entry.nonce, entry);
    }

    private void add(ProgramEntry entry) {
        live.put(entry.id, entry);
        usersOfToken.merge(entry.token, 1, Integer::sum);
    }

    public int usersOf(int token) {
        return usersOfToken.getOrDefault(token, 0);
    }

    public int mostUsersOfAToken() {
        return usersOfToken.values().stream().max(Integer::compare).orElse(0);
    }

    /** Returns whether it was live until now. */
    boolean expire(int id) {
        ProgramEntry entry = live.remove(id);
        if (entry == null) return false;
        usersOfToken.computeIfPresent(entry.token, (_, users) -> users == 1 ? null : users - 1);
        departed.add(new ProgramEntry(id, entry.nonce, "", 0, 0, entry.lease));
        if (departed.size() > DEPARTURES_KEPT) byNonce.remove(departed.remove().nonce);
        fence = null;
        return true;
    }

    /** Counts every id up to this one as given out. */
    void skipTo(int id) {
        highest = Math.max(highest, id);
        fence = null;
    }

    public int highest() {
        return highest;
    }

    @Nullable
    public ProgramEntry live(int id) {
        return live.get(id);
    }

    /** In order of id. */
    public Collection<ProgramEntry> all() {
        return live.values();
    }

    /** The program that joined with this nonce, which may have expired since. */
    @Nullable
    public ProgramEntry joinedWith(long nonce) {
        return byNonce.get(nonce);
    }

    public ExpiredPrograms fence() {
        if (fence == null)
            fence = new ExpiredPrograms(
                    highest, live.keySet().stream().mapToInt(id -> id).toArray());
        return fence;
    }

    void write(Writer out) {
        out.i32(highest).list(live.values(), ProgramEntry::write).list(departed, ProgramEntry::write);
    }

    void restore(Reader in) {
        skipTo(in.i32());
        in.list(ProgramEntry::read).forEach(this::add);
        departed.addAll(in.list(ProgramEntry::read));
        for (ProgramEntry entry : live.values()) byNonce.put(entry.nonce, entry);
        for (ProgramEntry entry : departed) byNonce.put(entry.nonce, entry);
    }
}
