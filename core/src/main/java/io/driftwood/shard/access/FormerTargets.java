package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Reader;
import io.driftwood.wire.RootsStatus.Kept;
import io.driftwood.wire.Writer;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The pins on what protected roots used to point to. A root has at most one on any object. */
public final class FormerTargets {
    /** With a name of the greatest length. */
    private static final int MAX_BYTES_EACH = 40 + Pins.MAX_NAME_BYTES;

    private record Key(String name, long ref) {
        static final Comparator<Key> ORDER = Comparator.comparing(Key::name).thenComparingLong(Key::ref);

        static Key of(Kept kept) {
            return new Key(kept.change().name(), kept.change().former());
        }
    }

    private final TreeMap<Key, Kept> byKey = new TreeMap<>(Key.ORDER);
    private final TreeSet<Kept> byEnd =
            new TreeSet<>(Comparator.comparingLong(Kept::endMs).thenComparing(Key::of, Key.ORDER));

    public @Nullable Kept find(String name, long ref) {
        return byKey.get(new Key(name, ref));
    }

    public Collection<Kept> of(String name) {
        return byKey.subMap(new Key(name, Long.MIN_VALUE), true, new Key(name, Long.MAX_VALUE), true)
                .values();
    }

    /** In the order in which they end. */
    public Collection<Kept> all() {
        return Collections.unmodifiableSet(byEnd);
    }

    /** For a walk. Their order does not depend on their ends, so one whose time is extended keeps its place. */
    Collection<Kept> after(@Nullable Kept last) {
        return last == null
                ? byKey.values()
                : byKey.tailMap(Key.of(last), false).values();
    }

    /** By the shard's clock, or the end of time. */
    public long nextEndMs() {
        return byEnd.isEmpty() ? Long.MAX_VALUE : byEnd.first().endMs();
    }

    Kept nextToEnd() {
        return byEnd.first();
    }

    void add(Kept kept) {
        check(byKey.put(Key.of(kept), kept) == null, "a root keeps an object once");
        byEnd.add(kept);
    }

    void remove(Kept kept) {
        check(byKey.remove(Key.of(kept), kept), "a former target is let go once");
        byEnd.remove(kept);
    }

    /** It only reads a counter. */
    long bytes() {
        return (long) MAX_BYTES_EACH * byKey.size();
    }

    void write(Writer out) {
        out.list(byEnd, Kept::write);
    }

    void read(Reader in) {
        in.list(Kept::read).forEach(this::add);
    }
}
