package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;

/** The release's directory. It is in this package because that state is private to it. */
public final class ReplayedDirectory extends DirectoryParts {
    public void restore(Reader chunk) {
        state.restore(chunk);
    }

    public void apply(Reader entry) {
        while (entry.hasMore()) applyNext(entry);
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
