package io.driftwood.bench.peers;

import java.util.ArrayList;
import java.util.List;

/** Changes to one partition. Only swaps may share a key, and those take effect in order. */
record Writes(List<Put> puts, List<Swap> swaps, List<Long> deletes) {
    record Put(long key, byte[] value) {}

    /** A compare-and-set. */
    record Swap(long key, byte[] expected, byte[] update) {}

    Writes() {
        this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    void addAll(Writes more) {
        puts.addAll(more.puts);
        swaps.addAll(more.swaps);
        deletes.addAll(more.deletes);
    }
}
