package io.driftwood.node;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.Placements;
import io.driftwood.directory.coordinator.Coordinator;
import io.driftwood.directory.coordinator.DirectoryHost;
import io.driftwood.directory.coordinator.DirectoryMember;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.TurnBudget;
import io.driftwood.gc.coordinator.BroadcastTree;
import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.gc.coordinator.GcCoordinator;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.Replication;
import io.driftwood.raft.StateMachine;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.Excuse;
import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardContext;
import io.driftwood.shard.ShardObserver;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The members that a node holds, and the placing of them as the map says. It exists once the node has an id. */
final class HostedGroups {
    private static final Logger LOG = LoggerFactory.getLogger(HostedGroups.class);

    /** How long a node that has returned with less memory waits for its surplus members to be placed elsewhere. */
    private static final long SHED_WAIT_NS = 30_000_000_000L;

    final Replication replication;
    final BroadcastTree broadcastTree;
    private final NodeContext self;
    private final TurnBudget turn = new TurnBudget();
    private ClusterMap placed = ClusterMap.EMPTY;
    /** The place, among the machines, of the first to be offered a slice. */
    private int firstSliced;

    /** @param announce tells every node of the latest map, given this node's term as the coordinator */
    HostedGroups(NodeContext self, ShardObserver observer, MemoryBudget budget, LongConsumer announce) {
        this.self = self;
        NodeSettings settings = self.settings;
        ShardContext context = new ShardContext(self.loop, self.routes, settings.collector(), observer, budget, turn);
        DirectoryHost host = new LocalDirectoryHost(announce);
        broadcastTree = new BroadcastTree(self.id(), self.loop, self.routes, settings.collector(), id -> {
            Shard shard = shard(id);
            return shard == null ? null : shard.gcCommandHandler();
        });
        replication = new Replication(
                new Identity(self.id(), self.incarnation),
                self.loop,
                self::linkTo,
                self.storage,
                group -> group.id() == Refs.DIRECTORY ? new DirectoryMember(group, host) : new Shard(group, context),
                settings.replication());

        replication.awaitWitnesses(group -> group != Refs.DIRECTORY); // Until the coordinator answers.
        NodeEntry listed = self.map().nodeAt(settings.address());
        if (listed != null && listed.memoryLimitBytes() > settings.memoryLimitBytes()) {
            LOG.info("This node has less memory than before, so it loads only the members that fit");
            replication.restoreWithin(settings.memoryLimitBytes(), SHED_WAIT_NS);
        }
    }

    @Nullable
    Shard shard(int id) {
        return replication.machine(id) instanceof Shard shard ? shard : null;
    }

    @Nullable
    Shard ledShard(int id) {
        Group group = replication.group(id);
        return group != null && group.isLeading() ? shard(id) : null;
    }

    @Nullable
    DirectoryMember directory() {
        return replication.machine(Refs.DIRECTORY) instanceof DirectoryMember directory ? directory : null;
    }

    @Nullable
    Coordinator coordinator() {
        DirectoryMember directory = directory();
        return directory == null ? null : directory.coordinator();
    }

    /** Returns whether there is more to do. */
    boolean endTurn() {
        // Not at the moment that a map is learned: that may be in the middle of applying the directory's log.
        if (placed != self.map()) place(self.map());
        List<StateMachine> machines = replication.machines();
        for (int i = 0; i < machines.size(); i++) {
            if (machines.get(i) instanceof Shard shard) shard.endTurn();
            else if (machines.get(i) instanceof DirectoryMember directory) directory.endTurn();
        }
        boolean busy = replication.endTurn();
        // So that this turn's replies, appends and acknowledgements do not wait for the collector.
        self.router.flush();
        self.loop.sendNow();
        busy |= slice(replication.machines());
        DirectoryMember directory = directory();
        busy = busy || placed != self.map() || (directory != null && directory.canPropose());
        turn.endTurn(self.loop.nanoTime(), busy);
        return busy;
    }

    /** One shard always has its slice, and others while the turn has room. The first that has none is first next time. */
    private boolean slice(List<StateMachine> machines) {
        boolean worked = false;
        for (int i = 0; i < machines.size(); i++) {
            int place = (firstSliced + i) % machines.size();
            if (!(machines.get(place) instanceof Shard shard)) continue;
            if (worked && !turn.hasRoom()) {
                firstSliced = place;
                break;
            }
            worked |= shard.slice();
        }
        return worked;
    }

    private void place(ClusterMap map) {
        placed = map;
        replication.place(Refs.DIRECTORY, Placements.of(map.directoryGroup()));
        for (ShardEntry shard : map.shards()) replication.place(shard.id(), Placements.of(shard));
        for (MemberStatus member : replication.status()) {
            int id = member.group();
            // R8. A copy that has had an object has opened, whatever the map says.
            Shard shard = shard(id);
            if (map.hasGivenUp(id) && (shard == null || shard.stats().allocated() == 0))
                replication.place(id, new GroupPlacement(List.of(), member.epoch(), List.of()));
        }
    }

    List<NodeReport.MemberReport> report() {
        List<NodeReport.MemberReport> members = new ArrayList<>();
        for (MemberStatus status : replication.status()) {
            Shard shard = shard(status.group());
            members.add(new NodeReport.MemberReport(
                    self.id(),
                    status,
                    shard == null ? ClusterStatus.Member.NO_STATS : shard.stats(),
                    limitBytes(status.group())));
        }
        return members;
    }

    private long limitBytes(int group) {
        Shard shard = ledShard(group);
        return shard == null ? 0 : shard.limitBytes();
    }

    /** Changes when something has that the coordinator should hear of without waiting for the next heartbeat. */
    long fingerprint() {
        long print = 1;
        for (MemberStatus status : replication.status()) {
            print = 31 * print + status.group();
            print = 31 * print + status.term();
            print = 31 * print + status.incarnation();
            print = 31 * print + 2L * status.role().code() + (status.settled() ? 1 : 0);
            print = 31 * print + status.voters().hashCode();
            if (status.role() == MemberStatus.Role.LEADER) print = 31 * print + self.routes.limitBytes(status.group());
        }
        return print;
    }

    /** The groups that count on a member here which is not yet up to date. */
    List<Integer> behind() {
        List<Integer> behind = new ArrayList<>();
        if (isBehind(self.map().directoryGroup())) behind.add(Refs.DIRECTORY);
        for (ShardEntry shard : self.map().shards()) {
            if (isBehind(shard)) behind.add(shard.id());
        }
        return behind;
    }

    private boolean isBehind(ShardEntry group) {
        MemberStatus status = replication.status(group.id());
        // A member that restarts on its way out is not taken back. Its group is a voter short until its copy may go
        // (R8).
        if (!group.isOn(self.id()) && (status == null || status.lastIndex() == 0)) return false;
        return status == null || !status.caughtUp();
    }

    private final class LocalDirectoryHost implements DirectoryHost {
        private final LongConsumer announce;

        LocalDirectoryHost(LongConsumer announce) {
            this.announce = announce;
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
            MemberStatus status = replication.status(Refs.DIRECTORY);
            return status != null && status.settled() ? self.bootstrap.draft(self.loop.random()) : null;
        }

        @Override
        public void learn(ClusterIdentity identity) {
            self.learn(identity);
        }

        @Override
        public void announce(long term) {
            announce.accept(term);
        }

        @Override
        public void excuse(int group, Identity member, Excuse excuse) {
            replication.excuse(group, member, excuse);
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
}
