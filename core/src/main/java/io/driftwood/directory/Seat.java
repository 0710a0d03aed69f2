package io.driftwood.directory;

import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.gc.coordinator.GcCoordinator;
import io.driftwood.platform.Loop;
import org.jspecify.annotations.Nullable;

/** The node that a member of the directory sits on, as that member sees it. */
public interface Seat {
    int node();

    Loop loop();

    DirectorySettings settings();

    /** The latest that this node has learned, from anyone. */
    Charter charter();

    /** A charter for a new cluster of the seeds, with an id and a secret drawn now. Null if it is too soon for one. */
    @Nullable
    Charter draftCharter();

    /** Tells the node of a committed map. */
    void learn(Charter charter);

    /** Tells every node of the latest map, and that this one coordinates. */
    void announce(long term);

    long keyOf(int program);

    GcCoordinator startCycles(DirectoryView registry);
}
