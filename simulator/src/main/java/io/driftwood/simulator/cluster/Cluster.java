package io.driftwood.simulator.cluster;

import io.driftwood.directory.coordinator.DirectoryMember;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.node.LoopCounts;
import io.driftwood.node.ServerNode;
import io.driftwood.platform.Link;
import io.driftwood.raft.MemberStatus;
import io.driftwood.simulator.check.CopyWatch;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The machines, and the latest that any member of the directory has applied. */
public final class Cluster implements AutoCloseable {
    public static final String NAME = "simulated";
    private static final int SEEDS = 3;

    final World world;
    final Tuning tuning;
    final ShadowShards shadows;
    final CopyWatch copies;
    final SimulatedNetwork net;
    List<LoopCounts> loops = List.of(LoopCounts.ONE);
    boolean beganEmpty = true;
    private boolean keepsAnchors;
    /** Null unless machines share domains. */
    @Nullable
    SharedDomains domains;

    Consumer<Machine> beforeStart = _ -> {};
    private final SeededRandom random;
    private final List<Machine> machines = new ArrayList<>();
    private final Map<String, Machine> byAddress = new HashMap<>();
    private ClusterMap map = ClusterMap.EMPTY;
    private ExpiredPrograms expired = ExpiredPrograms.NONE;
    private long fullCycles;
    private long partialCycles;
    private CycleListener listener = _ -> {};

    /** The clusters that have been salvaged. What their nodes and directories still say is of no account. */
    private final Set<Long> former = new HashSet<>();

    private long formerFullCycles;
    private Runnable onSalvaged = () -> {};

    /** Hears of each cycle as the directory first counts it. */
    public interface CycleListener {
        void completed(boolean full);
    }

    public Cluster(
            World world, SimulatedNetwork net, SeededRandom random, Tuning tuning, ShadowShards shadows, int nodes) {
        this.world = world;
        this.net = net;
        this.random = random;
        this.tuning = tuning;
        this.shadows = shadows;
        copies = new CopyWatch(world);
        for (int i = 0; i < nodes; i++) addMachine();
    }

    /** The node starts in a moment. */
    public Machine addMachine() {
        Machine machine = new Machine(this, net.addHost("n" + (machines.size() + 1), Link.Role.NODE), random.split());
        machines.add(machine);
        byAddress.put(machine.host().address(), machine);
        world.after(random.below(10 * World.MS), machine::start);
        return machine;
    }

    /** Adds a machine in the same zone, rack or host as one that is gone. */
    public Machine replaceMachine(Machine gone) {
        Machine added = addMachine();
        if (domains != null) domains.replace(gone, added);
        return added;
    }

    /** R15. Whether the machine is gone with the last of a shared domain, so that the others can't take its members. */
    public boolean hasLostDomainOf(Machine gone) {
        SharedDomains shared = domains;
        return shared != null && machines().stream().noneMatch(other -> shared.areTogether(gone, other));
    }

    /** The operator repeats the order to found the cluster until it serves, and never gives it again. A restore needs none. */
    boolean isBeingFounded() {
        return beganEmpty && map.rootShard() == 0;
    }

    public List<String> seeds() {
        return machines.stream()
                .limit(SEEDS)
                .map(machine -> machine.host().address())
                .toList();
    }

    public List<String> addressesEver() {
        return machines.stream().map(machine -> machine.host().address()).toList();
    }

    /** How many there have been, with those that are gone. */
    public int machinesEver() {
        return machines.size();
    }

    /** For a cluster that begins on disks which the {@link CopyWatch} has not seen filled, and gives up copies by a plan. */
    public void beginOnGivenDisks() {
        beganEmpty = false;
    }

    /** All but those that are gone for good. */
    public List<Machine> machines() {
        return machines.stream().filter(machine -> !machine.isGone()).toList();
    }

    /** Each node that starts from now on takes one of these, so it may come back with more loops or fewer. */
    public void loops(List<LoopCounts> choices) {
        loops = choices;
    }

    /** F9. Without this, each start of a node is like one after a reboot, or in a new container. */
    public void keepAnchors() {
        keepsAnchors = true;
    }

    public boolean keepsAnchors() {
        return keepsAnchors;
    }

    /** Call it before any node has started. */
    public void shareDomains(SeededRandom own) {
        domains = new SharedDomains(world, own);
    }

    /** The task is given each machine whose node is about to start. */
    public void beforeStart(Consumer<Machine> task) {
        beforeStart = task;
    }

    public Tuning tuning() {
        return tuning;
    }

    public void onSalvaged(Runnable task) {
        onSalvaged = task;
    }

    /** What a program that starts now calls it. A salvage changes its name, so after one this is its id. */
    public String nameOrId() {
        return former.isEmpty() ? NAME : Long.toString(map.cluster());
    }

    /** How often it has become a new cluster. */
    public int salvages() {
        return former.size();
    }

    /** Call it with the map that a node starts on. The first that has been salvaged ends the former cluster. */
    void noteCluster(ClusterMap started) {
        if (!started.ancestry().isFounding()
                || started.cluster() == map.cluster()
                || former.contains(started.cluster())) return;
        world.log("THE CLUSTER HAS BEEN SALVAGED");
        former.add(map.cluster());
        map = started;
        shadows.salvagedAs(started.cluster());
        if (started.ancestry().hasLoss()) shadows.holdBefore(started.ancestry().era());
        expired = ExpiredPrograms.NONE;
        formerFullCycles += fullCycles;
        fullCycles = 0;
        partialCycles = 0;
        copies.salvaged();
        onSalvaged.run();
    }

    void observe(ServerNode node) {
        if (former.contains(node.map().cluster())) return;
        if (node.map().version() > map.version()) {
            if (domains != null) domains.check.mapChanged(map, node.map(), this::isGone);
            map = node.map();
        }
        DirectoryMember directory = node.directory();
        if (directory == null) return;
        ExpiredPrograms programs = directory.programs();
        if (isNews(programs)) {
            expired = expired.and(programs);
            if (world.logging()) world.log("the live programs are " + Arrays.toString(expired.live()));
        }
        if (directory.cycles().full() > fullCycles) {
            fullCycles = directory.cycles().full();
            completed(true);
        }
        if (directory.cycles().partial() > partialCycles) {
            partialCycles = directory.cycles().partial();
            completed(false);
        }
    }

    private boolean isGone(ClusterMap.NodeEntry node) {
        return Objects.requireNonNull(byAddress.get(node.address())).isGone();
    }

    private boolean isNews(ExpiredPrograms programs) {
        if (programs.highest() != expired.highest()) return programs.highest() > expired.highest();
        return programs.live().length < expired.live().length;
    }

    private void completed(boolean full) {
        world.log(full ? "a full cycle is complete" : "a partial cycle is complete");
        world.count(full ? "cycles: full" : "cycles: partial");
        listener.completed(full);
    }

    public void onCycle(CycleListener next) {
        listener = next;
    }

    public long fullCycles() {
        return formerFullCycles + fullCycles;
    }

    public boolean hasExpired(int program) {
        return expired.excludes(program);
    }

    public int[] livePrograms() {
        return expired.live();
    }

    public ClusterMap map() {
        return map;
    }

    public int[] openShards() {
        return map.shards().stream()
                .filter(ClusterMap.ShardEntry::open)
                .mapToInt(ClusterMap.ShardEntry::id)
                .toArray();
    }

    /** Of those that believe they lead the group, the one with the highest term. */
    public @Nullable Machine leaderOf(int group) {
        Machine leader = null;
        for (Machine machine : machines) {
            ServerNode node = machine.node();
            if (node != null && former.contains(node.map().cluster())) continue;
            if (machine.termLeading(group) > (leader == null ? -1 : leader.termLeading(group))) leader = machine;
        }
        return leader;
    }

    public @Nullable CycleStatus cycle() {
        Machine coordinator = leaderOf(Refs.DIRECTORY);
        ServerNode node = coordinator == null ? null : coordinator.node();
        return node == null ? null : node.cycle();
    }

    /** The coordinator's, if there is one. */
    public @Nullable ClusterStatus status() {
        Machine coordinator = leaderOf(Refs.DIRECTORY);
        ServerNode node = coordinator == null ? null : coordinator.node();
        return node == null ? null : node.status();
    }

    /** The machines that should have a member of the group. */
    public List<Machine> membersOf(int group) {
        int[] nodes = group == Refs.DIRECTORY
                ? map.directory()
                : map.shards().stream()
                        .filter(shard -> shard.id() == group)
                        .flatMapToInt(shard -> IntStream.of(shard.nodes()))
                        .toArray();
        return map.nodes().stream()
                .filter(node -> IntStream.of(nodes).anyMatch(id -> id == node.id()))
                .map(node -> byAddress.get(node.address()))
                .toList();
    }

    /** Whether every group has all its members, running and caught up, so that any one disk could be lost. */
    public boolean isRepaired() {
        return map.rootShard() != 0 && !map.ancestry().isFounding() && groups().allMatch(this::isRepaired);
    }

    /** A node that a salvage has left out is not listed until it has set its data aside. */
    public boolean listsEveryMachine() {
        return machines().stream().allMatch(machine -> map.nodeAt(machine.host().address()) != null);
    }

    public boolean hasThreeMembersEverywhere() {
        return groups().allMatch(group -> membersOf(group).size() >= 3) && isRepaired();
    }

    /** Whether the coordinator counts on no node that is gone for good. */
    public boolean knowsWhoIsGone() {
        ClusterStatus status = status();
        if (status == null) return false;
        return status.nodes().stream()
                .filter(each -> each.state() != ClusterStatus.NodeState.DEAD)
                .filter(each -> each.state() != ClusterStatus.NodeState.DRAINED)
                .map(each -> byAddress.get(each.address()))
                .noneMatch(Machine::isGone);
    }

    /** Whether an operator would see every running node ready, and nothing left to move. */
    public boolean isAtRest() {
        boolean settled = false;
        for (Machine machine : machines) {
            ServerNode node = machine.node();
            if (node == null) continue;
            if (!node.health().ready()) return false;
            ClusterStatus status = node.status();
            settled |= status != null && status.settled();
        }
        return settled;
    }

    private IntStream groups() {
        return IntStream.concat(
                IntStream.of(Refs.DIRECTORY),
                map.shards().stream().filter(shard -> shard.nodes().length > 0).mapToInt(ClusterMap.ShardEntry::id));
    }

    private boolean isRepaired(int group) {
        boolean settled = false;
        for (Machine machine : membersOf(group)) {
            MemberStatus member = machine.member(group);
            if (member == null || !member.caughtUp()) return false;
            settled |= member.settled();
        }
        return settled;
    }

    /** How things stand, for the account of a run that is stuck. */
    public String describe() {
        StringBuilder text = new StringBuilder();
        groups().forEach(group -> {
            text.append("\n  group ").append(group).append(" should be on ").append(membersOf(group));
            for (Machine machine : machines) {
                MemberStatus member = machine.member(group);
                if (member != null)
                    text.append("\n    ").append(machine).append(' ').append(member);
            }
        });
        for (Machine machine : machines) {
            ServerNode node = machine.node();
            text.append("\n  ").append(machine).append(' ').append(node == null ? "is down" : node.health());
        }
        CycleStatus cycle = cycle();
        if (cycle == null) return text + "\n  there is no coordinator";
        return text
                + "\n  cycle %d has been in %s for %d ms, and waits for shards %s and programs %s"
                        .formatted(
                                cycle.cycle(),
                                cycle.phase(),
                                cycle.phaseMs(),
                                Arrays.toString(cycle.waitingForShards()),
                                Arrays.toString(cycle.waitingForPrograms()));
    }

    @Override
    public void close() {
        for (Machine machine : machines) machine.destroy();
    }
}
