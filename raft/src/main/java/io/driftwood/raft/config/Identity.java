package io.driftwood.raft.config;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Who votes and acknowledges. An identity never outlives its process, so all that it has promised is in memory and
 * nothing rests on a disk being the one that was written (R4).
 *
 * @param incarnation drawn at random, and never 0
 */
public record Identity(int node, long incarnation) {
    public void write(Writer out) {
        out.i32(node).i64(incarnation);
    }

    public static Identity read(Reader in) {
        return new Identity(in.i32(), in.i64());
    }

    @Override
    public String toString() {
        return node + "/" + Integer.toHexString((int) incarnation);
    }
}
