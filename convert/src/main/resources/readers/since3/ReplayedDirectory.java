package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;

/** The release's directory. */
public final class ReplayedDirectory {
    private final DirectoryState state = new DirectoryState();

    /** Reads what a node has saved of its cluster. */
    public static ClusterMap savedMap(Reader in) {
        return ClusterIdentity.read(in).map();
    }

    public void restore(Reader chunk) {
        state.restore(chunk);
    }

    public void apply(Reader entry) {
        while (entry.hasMore()) state.apply(DirectoryRecord.read(entry));
    }

    public ClusterMap map() {
        return state.map();
    }

    public CycleCounts cycles() {
        return state.cycles();
    }

    public int[] programs() {
        return state.programs.all().stream().mapToInt(each -> each.id()).toArray();
    }
}
