package io.driftwood.simulator.cluster;

import io.driftwood.node.AnchorStore;
import io.driftwood.node.HostProcess;
import io.driftwood.node.MemoryAnchors;
import io.driftwood.node.NodeSettings;
import io.driftwood.node.ServerNode;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
import io.driftwood.salvage.SalvageRecord;
import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardObserver;
import io.driftwood.simulator.check.CopyWatch;
import io.driftwood.simulator.check.DiskBoundCheck;
import io.driftwood.simulator.check.DomainCheck;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.StorageException;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Site;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host with a disk, on which a node runs, dies and runs again. */
public final class Machine {
    private static final ShardObserver PAYER = new ShardObserver() {
        @Override
        public void tookRequest(Loop on, boolean wasRun) {
            ((SimulatedProcess) on).payForRequest(wasRun);
        }
    };

    private final Cluster cluster;
    private final SimulatedHost host;
    private final SeededRandom random;
    private MemoryAnchors anchors = new MemoryAnchors();
    private Tuning tuning;
    private SimulatedDisk disk;
    private @Nullable SimulatedProcess process;
    private @Nullable ServerNode node;
    /** The checks that follow each turn of any of the running node's loops. */
    private Runnable afterTurn = () -> {};

    private boolean gone;

    Machine(Cluster cluster, SimulatedHost host, SeededRandom random) {
        this.cluster = cluster;
        this.host = host;
        this.random = random;
        this.tuning = cluster.tuning;
        this.disk = new SimulatedDisk(random.split());
    }

    /** Does nothing if the node is running, or gone for good. */
    public void start() {
        if (node != null || gone) return;
        cluster.world.log(this + " starts");
        cluster.beforeStart.accept(this);
        NodeSettings settings = settings();
        SimulatedProcess loop = host.start(random);
        process = loop;
        slowDown(1, 1);
        // A leader may free an object, answer for that, and step down, all in one turn.
        List<Long> freedAsLeader = new ArrayList<>();
        // A run that measures time has too many entries to check each one.
        boolean isChecked = cluster.net.costs() == null;
        ShardObserver witness = cluster.shadows.witnessOf(toString(), this::shard, ref -> {
            if (termLeading(Refs.shard(ref)) >= 0) freedAsLeader.add(ref);
        });
        ServerNode started;
        try {
            started = new ServerNode(
                    settings,
                    loop,
                    loop,
                    disk.mount(loop),
                    HostProcess.unmeasured(
                            new MemoryBudget(tuning.budgetBytes()),
                            how -> cluster.world.after(0, () -> restart(loop, how)),
                            () -> addLoop(loop),
                            cluster.keepsAnchors() ? anchors : AnchorStore.NONE),
                    isChecked ? witness : PAYER);
        } catch (StorageException e) {
            if (!disk.hasReadErrors()) throw e;
            giveUpStarting(loop);
            return;
        }
        node = started;
        cluster.noteCluster(started.map());
        CopyWatch.Life copies = cluster.copies.started(toString(), started, disk);
        var bound = new DiskBoundCheck(
                cluster.world,
                toString(),
                started.logs(),
                disk,
                cluster.tuning.storage().diskBytes());
        SharedDomains shared = cluster.domains;
        DomainCheck.Life domains = shared == null ? null : shared.check.started(started, settings.site());
        if (domains != null) loop.afterReap(domains::noteSynced);
        afterTurn = () -> {
            if (!isChecked) {
                cluster.observe(started);
                return;
            }
            freedAsLeader.forEach(cluster.shadows::seenGone);
            freedAsLeader.clear();
            cluster.shadows.seenAtLeaders(id -> termLeading(id) < 0 ? null : shard(id));
            cluster.observe(started);
            if (cluster.beganEmpty) copies.afterTurn(cluster.map());
            bound.afterTurn();
            if (domains != null) domains.afterTurn();
        };
        // Former programs' frames may still be on their way. A real node closes such a connection, and any other bad
        // frame is a bug.
        if (cluster.salvages() > 0) loop.overlook("is not the key of program");
        loop.begin(started, afterTurn);
        if (cluster.keepsAnchors()) checkAnchors(started);
        started.start();
        if (cluster.isBeingFounded()) started.found();
    }

    private void checkAnchors(ServerNode started) {
        started.recordStart();
        if (started.oldLogs().isEmpty()) return;
        cluster.world.count("anchors: an old disk is noticed");
        if (!disk.mayHaveGoneBack())
            cluster.world.fail("a current disk is taken for an old one", this + ", logs " + started.oldLogs());
    }

    private NodeSettings settings() {
        return new NodeSettings(
                Cluster.NAME,
                host.address(),
                cluster.domains == null ? new Site(host.zone(), "", host.toString()) : cluster.domains.siteOf(this),
                cluster.seeds(),
                tuning.memoryLimitBytes(),
                tuning.directory(),
                tuning.collector(),
                tuning.replication(),
                tuning.storage(),
                cluster.loops.size() == 1 ? cluster.loops.getFirst() : random.pick(cluster.loops));
    }

    private HostProcess.AddedLoop addLoop(SimulatedProcess main) {
        SimulatedProcess other = main.addLoop();
        return new HostProcess.AddedLoop(
                other, disk.mountAlso(other), actor -> other.begin(actor, () -> afterTurn.run()));
    }

    private void restart(SimulatedProcess asking, HostProcess.Restart how) {
        if (process != asking) return;
        crash(false);
        if (how == HostProcess.Restart.SETTING_DATA_ASIDE) {
            cluster.world.count("salvage: a latecomer sets its data aside");
            disk = disk.withOnly("record-" + SalvageRecord.RECORD);
        }
        start();
    }

    /** The process exits, and its supervisor starts another. */
    private void giveUpStarting(SimulatedProcess loop) {
        cluster.world.log(this + " cannot read its disk, and exits");
        cluster.world.count("starts: given up for a read error");
        loop.kill(false);
        process = null;
        cluster.world.after(100 * World.MS, this::start);
    }

    /** @param powerLost whether the machine reboots, so that its anchors are gone, and peers meet silence rather than closed connections */
    public void crash(boolean powerLost) {
        if (powerLost) anchors = new MemoryAnchors();
        if (node == null || process == null) return;
        process.kill(powerLost);
        disk.crash();
        node.close();
        node = null;
        process = null;
    }

    /** Lets the node hand over what it leads, and ends it when it says so. */
    public void stop(Runnable stopped) {
        ServerNode stopping = node;
        if (stopping == null || process == null) return;
        process.run(() -> stopping.stopGracefully(() -> cluster.world.after(0, () -> {
            if (node != stopping) return;
            crash(false);
            stopped.run();
        })));
    }

    public void destroy() {
        crash(true);
        gone = true;
    }

    /** Multiplies the usual times of turns and of the disk. */
    public void slowDown(int turns, int diskOperations) {
        if (process != null) process.turnNs(turns * tuning.turnNs());
        long diskNs = diskOperations * tuning.diskNs();
        disk.setLatencyNs(diskNs / 4, diskNs);
    }

    public SimulatedDisk disk() {
        return disk;
    }

    /** Only while the node is down. */
    public void replaceDisk(SimulatedDisk other) {
        disk = other;
        if (cluster.keepsAnchors() && anchors.idle().isEmpty())
            cluster.world.count("anchors: a reboot hides an old disk");
    }

    /** Gives it settings of its own, while the node is down. Its disk may then be too small, so the cluster's bound is checked. */
    public void retune(Tuning own) {
        tuning = own;
    }

    public SimulatedHost host() {
        return host;
    }

    public @Nullable SimulatedProcess process() {
        return process;
    }

    public @Nullable ServerNode node() {
        return node;
    }

    public boolean isGone() {
        return gone;
    }

    public @Nullable Shard shard(int id) {
        return node == null ? null : node.shard(id);
    }

    public @Nullable MemberStatus member(int group) {
        return node == null ? null : node.member(group);
    }

    /** The term in which it believes that it leads the group, or -1. */
    long termLeading(int id) {
        Group group = node == null ? null : node.group(id);
        return group != null && group.isLeading() ? group.term() : -1;
    }

    @Override
    public String toString() {
        return host.toString();
    }
}
