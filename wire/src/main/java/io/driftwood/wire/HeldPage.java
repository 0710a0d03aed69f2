package io.driftwood.wire;

import java.util.List;

/**
 * The answer to {@link AdminCommand#HELD}: a part of a shard's graph, from which a command works out what only a salvage's hold keeps.
 *
 * @param next what to ask for next, or {@link #END}
 * @param pins on the {@link #FIRST} page, which has no objects: what named roots, their former targets and tickets point to
 * @param stranded likewise, in pairs: the id of an object that had migrated here, which a salvage could not relink, and its copy (T7)
 * @param objects in the order of their references
 */
public record HeldPage(int next, long[] pins, long[] stranded, List<Item> objects) {
    public static final int FIRST = 0;
    public static final int END = -1;

    /**
     * @param origin its id, if it has migrated here
     * @param edges its references, but for nulls
     */
    public record Item(long ref, int type, int bytes, long origin, long[] edges) {
        void write(Writer out) {
            out.i64(ref).u16(type).i32(bytes).i64(origin).longs(edges);
        }

        static Item read(Reader in) {
            return new Item(in.i64(), in.u16(), in.i32(), in.i64(), in.longs());
        }
    }

    public void write(Writer out) {
        out.i32(next).longs(pins).longs(stranded).list(objects, Item::write);
    }

    public static HeldPage read(Reader in) {
        return new HeldPage(in.i32(), in.longs(), in.longs(), in.list(Item::read));
    }
}
