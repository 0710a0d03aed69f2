package io.driftwood.convert;

import io.driftwood.convert.LooseEnds.Commit;
import io.driftwood.convert.LooseEnds.Shortcut;
import io.driftwood.convert.LooseEnds.Take;
import io.driftwood.shard.ShardBuilder;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Builds a shard from its description, and finishes its part in the cluster's {@link LooseEnds}. So the shard that comes out has no
 * lock, move, outbox, session or cycle. A description is a series of records, each a byte for its kind and then:
 *
 * <pre>
 * 0 head       shard:i32 lastIndex:i64 slots:i32 baseGeneration:i32
 * 1 object     ref:i64 image:bytes                a program's, a forwarder or a blank
 * 2 undecided  ref:i64 program:i32 transaction:i64 ifCommitted:bytes ifAborted:bytes
 * 3 unused     firstSlot:i32 count:i32 generation:i32     the highest that these have given out
 * 4 channel    ref:i64 capacity:i32 messages:longs        each is described as an object too
 * 5 root       name:string ref:i64
 * 6 ticket     number:i64 ref:i64 lifeMs:i64 token:i32
 * 7 end
 * </pre>
 */
final class DescriptionLoader {
    /** What the name of a root begins with, if it holds a message whose channel is not known. */
    static final String TAKEN_MESSAGE = "taken-message-";

    final int shard;
    final ShardBuilder builder;
    private final int format;
    private final Map<Long, byte[]> deliveries = new HashMap<>();
    private final Map<Long, Shortcut> shortcuts = new HashMap<>();
    private final Set<Commit> commits;
    private final List<Take> takes;

    /** Reads the head. */
    DescriptionLoader(ConversionPlan plan, ConversionPlan.Chosen chosen, Reader in) {
        shard = chosen.shard();
        format = plan.format();
        if (in.u8() != 0 || in.i32() != shard || in.i64() != chosen.lastIndex())
            throw new ConversionException("the copy of shard " + shard + " has changed since it was surveyed");
        builder = new ShardBuilder(shard, in.i32(), in.i32());
        LooseEnds ends = plan.looseEnds();
        ends.deliveries().forEach(each -> deliveries.put(each.blank(), each.image()));
        ends.shortcuts().forEach(each -> shortcuts.put(each.home(), each));
        commits = Set.copyOf(ends.commits());
        takes = ends.takes();
        if (shard != plan.founding().map().rootShard()) return;
        for (Take take : takes) if (take.channel() == Refs.NULL) builder.root(rootOf(take), take.message());
    }

    static String rootOf(Take take) {
        return TAKEN_MESSAGE + Refs.format(take.message());
    }

    /** Takes the rest of a frame, and says whether that was the last. */
    boolean load(Reader in) {
        while (in.hasMore()) {
            int kind = in.u8();
            switch (kind) {
                case 1 -> object(in.i64(), in.bytes());
                case 2 -> undecided(in.i64(), new Commit(shard, in.i32(), in.i64()), in.bytes(), in.bytes());
                case 3 -> builder.unused(in.i32(), in.i32(), in.i32());
                case 4 -> channel(in.i64(), in.i32(), in.longs());
                case 5 -> builder.root(in.string(), in.i64());
                case 6 -> builder.ticket(in.i64(), in.i64(), in.i64(), in.i32());
                case 7 -> {
                    Invariants.check(!in.hasMore(), "a description ends with its frame");
                    return true;
                }
                default -> throw new MalformedException("a record of kind " + kind + " in a shard's description");
            }
        }
        return false;
    }

    private void object(long ref, byte[] image) {
        long header = Bytes.i64(image, 0);
        int type = ObjectLayout.type(header);
        // Format 2 had no immutable objects, and that bit was the highest of its count of longs.
        if (format == 2 && ObjectLayout.isImmutable(header))
            Bytes.putI64(image, 0, ObjectLayout.grown(header, 0, (1 << 17) + ObjectLayout.longs(header), 0));
        // X2. A delivery that has been applied already must change nothing, for the object may have been written to
        // since.
        if (type == ObjectLayout.BLANK) image = deliveries.getOrDefault(ref, image);
        // In format 2 a program could link to a blank and read it. Now a read would wait for ever for its delivery.
        if (format == 2 && type == ObjectLayout.BLANK) Bytes.putI64(image, 0, ObjectLayout.header(0, 0, 0, 0));
        Shortcut shortcut = type == ObjectLayout.FORWARDER ? shortcuts.get(ref) : null;
        if (shortcut != null && Bytes.i64(image, ObjectLayout.refOffset(0)) == shortcut.from())
            Bytes.putI64(image, ObjectLayout.refOffset(0), shortcut.to());
        builder.object(ref, image);
    }

    private void undecided(long ref, Commit transaction, byte[] ifCommitted, byte[] ifAborted) {
        builder.object(ref, commits.contains(transaction) ? ifCommitted : ifAborted);
    }

    /** Nobody knows whether a message that was taken has arrived, so it comes first, and as a repeat. */
    private void channel(long ref, int capacity, long[] waiting) {
        LongStream taken = takes.stream().filter(take -> take.channel() == ref).mapToLong(Take::message);
        builder.channel(ref, capacity, taken.toArray(), waiting);
    }
}
