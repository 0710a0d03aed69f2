package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;

/** What {@link ReplayedDirectory} needs, under the names that the release gave it. */
abstract class DirectoryParts {
    final DirectoryState state = new DirectoryState();

    /** Reads what a node has saved of its cluster. */
    public static ClusterMap savedMap(Reader in) {
        return ClusterIdentity.read(in).map();
    }

    void applyNext(Reader entry) {
        state.apply(DirectoryRecord.read(entry));
    }
}
