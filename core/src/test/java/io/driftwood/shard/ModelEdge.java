package io.driftwood.shard;

import io.driftwood.wire.Reader;
import java.util.ArrayList;
import java.util.List;

/** An edge of a read's path, in the {@link ShardModel}. */
record ModelEdge(int field, int times, List<ModelEdge> below) {
    static List<ModelEdge> readAll(Reader in, int count) {
        List<ModelEdge> edges = new ArrayList<>();
        while (count > 0) {
            int field = in.i32();
            int times = in.u16() & 0x7FFF;
            int below = in.u16();
            ShardModel.require(field >= -1 && times >= 1 && times <= 4096 && below < count && below < 1024);
            edges.add(new ModelEdge(field, times, readAll(in, below)));
            count -= 1 + below;
        }
        return edges;
    }
}
