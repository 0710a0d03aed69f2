package io.driftwood.node;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.coordinator.DirectoryHost;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.coordinator.BroadcastTree;
import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.gc.coordinator.GcCoordinator;
import io.driftwood.platform.Loop;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.Excuse;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What a node does for its member of the directory, which is on the main loop. */
final class LocalDirectoryHost implements DirectoryHost {
    final BroadcastTree broadcastTree;

    private final NodeContext self;
    private final Consumer<ClusterIdentity> learn;
    private final LongConsumer announce;

    /** @param announce tells every node of the latest map, given this node's term as the coordinator */
    LocalDirectoryHost(NodeContext self, Consumer<ClusterIdentity> learn, LongConsumer announce) {
        this.learn = learn;
        this.self = self;
        this.announce = announce;
        broadcastTree = new BroadcastTree(
                self.id(), self.loop, self.routes, self.settings.collector(), self.loops::gcCommandHandler);
    }

    @Override
    public int node() {
        return self.id();
    }

    @Override
    public Loop loop() {
        return self.loop;
    }

    @Override
    public Routes routes() {
        return self.routes;
    }

    @Override
    public DirectorySettings settings() {
        return self.settings.directory();
    }

    @Override
    public ClusterIdentity identity() {
        return self.identity();
    }

    @Override
    public @Nullable ClusterIdentity draftIdentity() {
        // Once there is a map, a founder with no log counts as one that has lost it (R4). So all must have it
        // first.
        MemberStatus status = self.loops.main.member(Refs.DIRECTORY);
        return status != null && status.settled()
                ? self.bootstrap.draft(self.loop.random(), self.offered().newest())
                : null;
    }

    @Override
    public void learn(ClusterIdentity identity) {
        learn.accept(identity);
    }

    @Override
    public void announce(long term) {
        announce.accept(term);
    }

    @Override
    public void excuse(int group, Identity member, Excuse excuse) {
        self.loops.excuse(group, member, excuse);
    }

    @Override
    public long keyOf(int program) {
        return self.keyOf(program);
    }

    @Override
    public byte[] seal(ExpiredPrograms fence) {
        return Objects.requireNonNull(self.keys()).seal(fence);
    }

    @Override
    public GcCoordinator startCycles(DirectoryView directory) {
        return new GcCoordinator(directory, broadcastTree, self.loop, self.settings.collector());
    }
}
