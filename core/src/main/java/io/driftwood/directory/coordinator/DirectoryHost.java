package io.driftwood.directory.coordinator;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.gc.coordinator.GcCoordinator;
import io.driftwood.platform.Loop;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.Excuse;
import io.driftwood.wire.Routes;
import org.jspecify.annotations.Nullable;

/** The node that a member of the directory runs on, as that member sees it. */
public interface DirectoryHost {
    int node();

    Loop loop();

    Routes routes();

    DirectorySettings settings();

    /** The latest that this node has learned, from anyone. */
    ClusterIdentity identity();

    /** A new cluster of the seeds, with the id that they agreed on and a secret drawn now. Null if it is too soon for one. */
    @Nullable
    ClusterIdentity draftIdentity();

    /** Tells the node of a committed map. */
    void learn(ClusterIdentity identity);

    /** Tells every node of the latest map, and that this one coordinates. */
    void announce(long term);

    /** R4: see {@link io.driftwood.raft.Replication#excuse}. */
    void excuse(int group, Identity member, Excuse excuse);

    long keyOf(int program);

    /** T5: the fence, in the form in which a program carries it. */
    byte[] seal(ExpiredPrograms fence);

    GcCoordinator startCycles(DirectoryView registry);
}
