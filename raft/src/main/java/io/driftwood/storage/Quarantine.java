package io.driftwood.storage;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The files of copies that are out of use, and that must not be written over or deleted yet (S7). The whole of it is one
 * record in the log, so it is durable no later than the change that puts a copy out of use.
 */
public final class Quarantine {
    /** Stands for any groups that were in a part of the log that can't be read. */
    public static final int UNKNOWN_GROUPS = -1;

    /** What is kept of a group. Given just these files, a node would find the copy as it was. */
    public record Kept(String why, List<String> files) {}

    private final SortedMap<Integer, Kept> groups = new TreeMap<>();

    Quarantine() {}

    public @Nullable Kept of(int group) {
        return groups.get(group);
    }

    public List<Integer> groups() {
        return List.copyOf(groups.keySet());
    }

    public boolean isEmpty() {
        return groups.isEmpty();
    }

    boolean holds(String file) {
        for (Kept kept : groups.values()) if (kept.files.contains(file)) return true;
        return false;
    }

    /** An earlier copy of the same group stays too: either may be the better. */
    void add(int group, String why, Collection<String> files) {
        TreeSet<String> all = new TreeSet<>(files);
        Kept earlier = groups.get(group);
        if (earlier != null) all.addAll(earlier.files);
        groups.put(group, new Kept(why, List.copyOf(all)));
    }

    void remove(int group) {
        groups.remove(group);
    }

    byte[] encode() {
        Writer out = new Writer();
        groups.forEach(
                (group, kept) -> out.i32(group).string(kept.why).list(kept.files, (file, to) -> to.string(file)));
        return out.toArray();
    }

    /** Replaces all that it holds. */
    void decode(Reader in) {
        groups.clear();
        while (in.hasMore()) groups.put(in.i32(), new Kept(in.string(), in.list(Reader::string)));
    }
}
