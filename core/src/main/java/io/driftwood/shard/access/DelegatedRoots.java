package io.driftwood.shard.access;

import static java.util.Objects.requireNonNull;

import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's part in delegating named roots to programs. {@code io.driftwood.client.internal.rpc.RootDelegations} has the whole
 * algorithm. Every shard keeps the count of recalls and the latest of them, and only the roots' shard keeps the rest. It is replicated.
 */
public final class DelegatedRoots {
    /** A program that has missed more recalls than this must ask the roots' shard. */
    public static final int MAX_REMEMBERED = 64;

    /** A program may lie about the count. At this pace it could not use up the numbers in a cluster's life. */
    private static final long MAX_STEP = 1L << 24;

    private static final long NO_RECALL = 0;

    private long recalls;

    /** The keys of the roots of the latest recalls, oldest first. */
    private long[] latest = {};

    /** Each delegated root, and the number of the recall that is under way for it, if there is one. */
    private final TreeMap<String, Long> roots = new TreeMap<>();

    /**
     * By the object that a root points to: until when that root is not delegated again, so that its users can't starve whoever would
     * change it. No answer depends on it, so the oldest make way.
     */
    private final LinkedHashMap<Long, Long> heldUntilMs = new LinkedHashMap<>();

    private long clockMs;

    /** Null until the log has a key. */
    private @Nullable Sealer sealer;

    public void sealWith(long key) {
        sealer = key == 0 ? null : new Sealer(new Writer().i64(key).toArray());
    }

    public boolean areCountsSealed() {
        return sealer != null;
    }

    public void beginEntry(long clockMs) {
        this.clockMs = clockMs;
    }

    public long recalls() {
        return recalls;
    }

    /** D2. */
    void checkRecalled(String name) {
        if (roots.containsKey(name)) throw new RequestFailure(Outcome.DELEGATED, name);
    }

    /** D4. */
    public void expectUnrecalled(long root, long since) {
        if (since >= recalls) return;
        if (since < recalls - latest.length) throw new RequestFailure(Outcome.RECALLED);
        for (int i = latest.length - (int) (recalls - since); i < latest.length; i++)
            if (latest[i] == root) throw new RequestFailure(Outcome.RECALLED);
    }

    /**
     * D1. It calls off a recall that has had its time, since the new promise is of a later one than the shards may have noted.
     *
     * @param seen the highest count that the program has heard. Only a lie can have made that higher than this shard's
     */
    public boolean delegate(String name, long object, long seen) {
        if (heldUntilMs.getOrDefault(object, 0L) > clockMs) return false;
        note(seen, new long[0]);
        roots.put(name, NO_RECALL);
        return true;
    }

    /** Returns the recall's number, or 0 if the root is not delegated. Programs that recall one root at once share a number. */
    public long beginRecall(String name, long object, int holdMs) {
        Long recall = roots.get(name);
        if (recall == null) return NO_RECALL;
        heldUntilMs.merge(object, clockMs + holdMs, Math::max);
        if (heldUntilMs.size() > MAX_REMEMBERED) heldUntilMs.pollFirstEntry();
        if (recall != NO_RECALL) return recall;
        latest = Arrays.copyOfRange(latest, latest.length == MAX_REMEMBERED ? 1 : 0, latest.length + 1);
        latest[latest.length - 1] = NamedRoots.key(name);
        roots.put(name, ++recalls);
        return recalls;
    }

    /** Returns false if that is so far ahead that it has gone only a part of the way. */
    public boolean note(long count, long[] theirLatest) {
        if (count <= recalls) return true;
        boolean isNear = count - recalls <= MAX_STEP;
        recalls = isNear ? count : recalls + MAX_STEP;
        latest = isNear ? theirLatest : new long[0];
        return isNear;
    }

    /** D2: the roots' shard has vouched for this count, so it is taken however far ahead it is. */
    public void noteSealed(long count, long[] theirLatest, long seal) {
        if (count <= recalls) return;
        if (seal != sealOf(count, theirLatest))
            throw new RequestFailure("those are not the recalls of the roots' shard");
        recalls = count;
        latest = theirLatest;
    }

    private long sealOf(long count, long[] ofLatest) {
        return requireNonNull(sealer).sealOf(new Writer().i64(count).longs(ofLatest));
    }

    public void endRecall(String name, long recall) {
        if (recall != NO_RECALL) roots.remove(name, recall);
    }

    /** The operands of a NOTE_RECALLS. */
    public void writeRecalls(Writer out) {
        out.i64(recalls).longs(latest);
        if (areCountsSealed()) out.i64(sealOf(recalls, latest));
    }

    public void write(Writer out) {
        out.i64(recalls).longs(latest);
        out.list(roots.entrySet(), (root, to) -> to.string(root.getKey()).i64(root.getValue()));
        out.list(heldUntilMs.entrySet(), (hold, to) -> to.i64(hold.getKey()).i64(hold.getValue()));
    }

    public void read(Reader in) {
        recalls = in.i64();
        latest = in.longs();
        for (int left = in.count(12); left > 0; left--) roots.put(in.string(), in.i64());
        for (int left = in.count(16); left > 0; left--) heldUntilMs.put(in.i64(), in.i64());
    }

    /**
     * F4: a founding ends every program, and so every delegation. The roots' shard may have lost recalls that others have noted, and
     * would give out their numbers again.
     */
    public void forgetAll() {
        recalls = 0;
        latest = new long[0];
        roots.clear();
        heldUntilMs.clear();
    }
}
