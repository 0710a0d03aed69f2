package io.driftwood.raft.config;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.random.RandomGenerator;

/**
 * Who votes and acknowledges. An identity never outlives its process, so all that it has promised is in memory and
 * nothing rests on a disk being the one that was written (R4).
 *
 * @param incarnation drawn at random, and never 0
 */
public record Identity(int node, long incarnation) {
    /** The bits that all the identities of one process share, by which a backup tells which start of a node a log knows. */
    private static final long PROCESS_BITS = (1 << 24) - 1;

    private static final long NEVER_ZERO = 1L << 62;

    /** For a member that begins anew within this identity's process. */
    public Identity another(RandomGenerator random) {
        return new Identity(node, (random.nextLong() & ~PROCESS_BITS) | NEVER_ZERO | (incarnation & PROCESS_BITS));
    }

    public boolean isOfProcess(long processIncarnation) {
        return ((incarnation ^ processIncarnation) & PROCESS_BITS) == 0;
    }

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
