package io.driftwood.wire;

/**
 * What a map knows that it may lack. A directory that has lost entries has also lost any shards that they made, and their
 * nodes may return at any time (R8).
 *
 * @param firstId with the last, the ids that lost maps may have given out. Both are 0 if no map has been lost
 * @param awaited whether cycles wait for an operator's word that every node which still has its data has been started
 */
public record LostShards(int firstId, int lastId, boolean awaited) {
    public static final LostShards NONE = new LostShards(0, 0, false);

    public boolean includes(int shard) {
        return shard >= firstId && shard <= lastId;
    }

    /** With these ids too, which are above all that it has. */
    public LostShards with(int first, int last) {
        return new LostShards(firstId == 0 ? first : firstId, last, awaited);
    }

    public LostShards withAwaited(boolean next) {
        return new LostShards(firstId, lastId, next);
    }

    void write(Writer out) {
        out.u16(firstId).u16(lastId).bool(awaited);
    }

    static LostShards read(Reader in) {
        return new LostShards(in.u16(), in.u16(), in.bool());
    }
}
