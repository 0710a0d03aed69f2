package io.driftwood.client.program;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Operations for one shard. From when it is submitted until it is resolved, it holds every reference in it, however
 * long ago its caller gave up (T1). It ends with one call of {@link #onReply} or {@link #onFailure}.
 */
public abstract class Request extends Holding {
    public static final int MAX_BYTES = Limit.REQUEST_BYTES.max();

    private static final Use[] USES = Use.values();
    private static final int[] NONE = {};

    public final Writer ops;

    /** For each reference, its offset in {@link #ops} and its use. */
    private int[] uses = NONE;

    private int count;

    /** The references themselves, once a hint has taken the place of any in {@link #ops}. */
    private long @Nullable [] homes;

    Where where = Where.ANYWHERE;
    boolean writes;
    long startNs;
    long deadlineNs;
    int retries;
    boolean overdue;

    /** It is in a frame that has not been answered. */
    boolean sent;

    /** Whether its targets have been looked up since they last seemed to be on different shards. */
    boolean located;

    /** The channel that it sends to, or NULL, and its place among this program's sends. */
    long sendsTo;

    long sequence;
    boolean launched;

    /** What a reference is doing in a request. */
    public enum Use {
        /** It is worked on. It decides the shard, and a location hint may stand in for it. */
        TARGET,
        /** It may be stored, which on another shard than its own exports it (L2). */
        VALUE,
        /** It is only compared or named. */
        MENTION
    }

    protected Request(int capacity) {
        ops = new Writer(capacity);
    }

    /** The results of its operations. Pass any references in them to {@link Program#hold} before returning. */
    protected abstract void onReply(Reader in);

    protected abstract void onFailure(Failure failure);

    /** It is a write that has been sent, and its deadline has passed. It will still end as usual. */
    protected void onOverdue(String why) {}

    public final void op(Op op) {
        ops.code(op);
        writes |= op.writes();
    }

    public final void ref(long ref, Use use) {
        noteUse(use);
        ops.i64(ref);
    }

    private void noteUse(Use use) {
        if (count == uses.length)
            uses = Arrays.copyOf(uses, count == 0 ? Math.max(2, ops.array().length / 24) : 2 * count);
        uses[count++] = ops.length() << 2 | use.ordinal();
    }

    public final void where(Where where) {
        this.where = where;
    }

    /** It must not overtake, or be overtaken by, this program's other sends to the channel (T2). */
    public final void inOrderOn(long channel) {
        sendsTo = channel;
    }

    @Override
    final int size() {
        return count;
    }

    @Override
    final long get(int index) {
        return homes == null ? aim(index) : homes[index];
    }

    final Use use(int index) {
        return USES[uses[index] & 3];
    }

    /** What the request says in place of a target: the target itself, or a hint. */
    final long aim(int index) {
        return Bytes.i64(ops.array(), uses[index] >>> 2);
    }

    final void aim(int index, long location) {
        if (location == aim(index)) return;
        if (homes == null)
            homes = IntStream.range(0, count).mapToLong(this::aim).toArray();
        Bytes.putI64(ops.array(), uses[index] >>> 2, location);
    }

    /** The shard that its targets were found on, or the given one if it has none. */
    protected final int shardOr(int otherwise) {
        for (int i = 0; i < count; i++) if (use(i) == Use.TARGET) return Refs.shard(aim(i));
        return otherwise;
    }

    final boolean canGoAnywhere() {
        for (int i = 0; i < count; i++) if (use(i) == Use.TARGET) return false;
        return where.kind() == Where.Kind.ANYWHERE;
    }

    /** The target for which the request names this location, or NULL. */
    final long targetAimedAt(long location) {
        for (int i = 0; i < count; i++) if (use(i) == Use.TARGET && aim(i) == location) return get(i);
        return Refs.NULL;
    }
}
