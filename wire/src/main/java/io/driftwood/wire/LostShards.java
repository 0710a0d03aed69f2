package io.driftwood.wire;

import java.util.List;

/**
 * What a map knows that it may lack. A directory that has lost entries has also lost any shards that they made, and their
 * nodes may return at any time (R8).
 *
 * @param firstId with the last, the ids that lost maps may have given out. Both are 0 if no map has been lost
 * @param awaited whether cycles wait for an operator's word that every node which still has its data has been started
 * @param lastEvicted programs up to this id have been evicted, since they may remember writes that a shard has lost (H5). Or 0
 * @param leftOut copies with writes that a forced recovery went on without. No cycle runs while there is one
 */
public record LostShards(int firstId, int lastId, boolean awaited, int lastEvicted, List<LeftOutCopy> leftOut) {
    private static final int AWAITED = 1;

    private static final int HAS_EVICTED = 2;

    private static final int HAS_LEFT_OUT = 4;

    public static final LostShards NONE = new LostShards(0, 0, false, 0, List.of());

    public record LeftOutCopy(int shard, int node) {
        void write(Writer out) {
            out.u16(shard).i32(node);
        }

        static LeftOutCopy read(Reader in) {
            return new LeftOutCopy(in.u16(), in.i32());
        }
    }

    public boolean includes(int shard) {
        return shard >= firstId && shard <= lastId;
    }

    /** With these ids too, which are above all that it has. */
    public LostShards with(int first, int last) {
        return new LostShards(firstId == 0 ? first : firstId, last, awaited, lastEvicted, leftOut);
    }

    public LostShards withAwaited(boolean next) {
        return new LostShards(firstId, lastId, next, lastEvicted, leftOut);
    }

    public LostShards withLeftOut(List<LeftOutCopy> copies) {
        return new LostShards(firstId, lastId, awaited, lastEvicted, copies);
    }

    public LostShards withLastEvicted(int program) {
        return new LostShards(firstId, lastId, awaited, program, leftOut);
    }

    public boolean evicts(int program) {
        return program > 0 && program <= lastEvicted;
    }

    void write(Writer out) {
        int flags =
                (awaited ? AWAITED : 0) | (lastEvicted == 0 ? 0 : HAS_EVICTED) | (leftOut.isEmpty() ? 0 : HAS_LEFT_OUT);
        out.u16(firstId).u16(lastId).u8(flags);
        if (lastEvicted != 0) out.i32(lastEvicted);
        if (!leftOut.isEmpty()) out.list(leftOut, LeftOutCopy::write);
    }

    static LostShards read(Reader in) {
        int firstId = in.u16();
        int lastId = in.u16();
        int flags = in.u8();
        int lastEvicted = (flags & HAS_EVICTED) != 0 ? in.i32() : 0;
        List<LeftOutCopy> leftOut = (flags & HAS_LEFT_OUT) != 0 ? in.list(LeftOutCopy::read) : List.of();
        return new LostShards(firstId, lastId, (flags & AWAITED) != 0, lastEvicted, leftOut);
    }
}
