package io.driftwood.storage;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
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

    /** The files of all those. */
    private final TreeSet<String> held = new TreeSet<>();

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
        return held.contains(file);
    }

    /** An earlier copy of the same group stays too: either may be the better. */
    void add(int group, String why, Collection<String> files) {
        TreeSet<String> all = new TreeSet<>(files);
        Kept earlier = groups.get(group);
        if (earlier != null) all.addAll(earlier.files);
        groups.put(group, new Kept(why, List.copyOf(all)));
        held.addAll(all);
    }

    void remove(int group) {
        groups.remove(group);
        held.clear();
        for (Kept kept : groups.values()) held.addAll(kept.files);
    }

    /** Each file is named once, and a group has a bit for it. A damaged log has all its groups keep all its files. */
    byte[] encode() {
        List<String> files = List.copyOf(held);
        Writer out = new Writer().list(files, (file, to) -> to.string(file));
        groups.forEach((group, kept) -> {
            BitSet bits = new BitSet();
            for (String file : kept.files) bits.set(Collections.binarySearch(files, file));
            out.i32(group).string(kept.why).longs(bits.toLongArray());
        });
        return out.toArray();
    }

    /** Replaces all that it holds. */
    void decode(Reader in) {
        groups.clear();
        List<String> files = in.list(Reader::string);
        held.clear();
        held.addAll(files);
        while (in.hasMore()) {
            int group = in.i32();
            String why = in.string();
            BitSet bits = BitSet.valueOf(in.longs());
            if (bits.length() > files.size()) throw new MalformedException("a file in quarantine has no name");
            groups.put(group, new Kept(why, bits.stream().mapToObj(files::get).toList()));
        }
    }
}
