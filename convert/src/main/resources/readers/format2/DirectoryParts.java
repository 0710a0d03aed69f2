package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;

/** What {@link ReplayedDirectory} needs, under the names that the release gave it. */
abstract class DirectoryParts {
    final Ledger state = new Ledger();

    /** Reads what a node has saved of its cluster. */
    public static ClusterMap savedMap(Reader in) {
        return Charter.read(in).map();
    }

    void applyNext(Reader entry) {
        state.apply(Change.read(entry));
    }
}
