package io.driftwood.directory.coordinator;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeSelector;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.directory.status.UpgradeProgress;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.Site;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operators' commands. Each is answered once it is committed, and a repeat finds its work already done. */
final class AdminCommandHandler {
    private static final Logger LOG = LoggerFactory.getLogger(AdminCommandHandler.class);

    private final DirectoryState state;
    private final MapEditor editor;
    private final NodeLiveness liveness;
    private final LeaseManager leases;
    private final DirectoryHost host;
    final RecentAskers askers = new RecentAskers();

    AdminCommandHandler(
            DirectoryState state, MapEditor editor, NodeLiveness liveness, LeaseManager leases, DirectoryHost host) {
        this.state = state;
        this.editor = editor;
        this.liveness = liveness;
        this.leases = leases;
        this.host = host;
    }

    void evict(AdminRequest request) {
        int program = request.number();
        if (request.argument(0).equals("silent")) {
            evictSilent(request);
        } else if (program <= 0 || program > state.programs.highest()) {
            request.refuse("There is no program '" + request.argument(0) + "'.");
        } else if (state.programs.live(program) == null) {
            answerOnceFenced(request, "Program " + program + " has expired.");
        } else {
            LOG.info("An operator evicts program {}", program);
            leases.evict(
                    program,
                    () -> answerOnceFenced(
                            request, "Program " + program + " has expired. What only it held is garbage."));
        }
    }

    /** It chooses and evicts in one turn, so that no program can come back between the two. */
    private void evictSilent(AdminRequest request) {
        if (!request.argument(1).matches("\\d{1,18}")) {
            request.refuse("'" + request.argument(1) + "' is no number of milliseconds.");
            return;
        }
        List<Integer> chosen = leases.silentFor(Long.parseLong(request.argument(1)));
        if (chosen.isEmpty()) {
            // This may be a repeat, whose programs have expired but are not fenced yet.
            leases.fence(unfenced -> request.answerText(
                    "No program has been silent for so long." + aboutUnfenced(unfenced, "expired programs'")));
            return;
        }
        LOG.info("An operator evicts the silent programs {}", chosen);
        String expired = "Programs " + chosen + " have expired. What only they held is garbage.";
        Set<Integer> left = new HashSet<>(chosen);
        for (int program : chosen) {
            leases.evict(program, () -> {
                left.remove(program);
                if (left.isEmpty())
                    leases.fence(unfenced -> request.answerText(expired + aboutUnfenced(unfenced, "their")));
            });
        }
    }

    /** T5: the operator may be about to have another program take over its work. */
    private void answerOnceFenced(AdminRequest request, String expired) {
        leases.fence(unfenced -> request.answerText(expired + aboutUnfenced(unfenced, "its")));
    }

    private static String aboutUnfenced(int[] shards, String whose) {
        if (shards.length == 0) return "";
        return " But shards " + Arrays.toString(shards) + " have not answered, and " + whose
                + " writes may yet land there. Evict again to see whether they have.";
    }

    void drain(AdminRequest request, boolean draining) {
        edit(request, map -> drained(map, request.argument(0), draining));
    }

    private Ruling drained(ClusterMap map, String name, boolean draining) {
        NodeEntry node = map.node(NodeRemoval.idOf(name, map));
        if (node == null) return noSuchNode(name);
        long others = map.nodes().stream()
                .filter(other -> other.id() != node.id() && !other.draining())
                .filter(other -> liveness.stateOf(other.id()) != Liveness.DEAD)
                .count();
        if (draining && !node.draining() && others < REPLICATION_FACTOR)
            return Ruling.refusal("Draining node " + node.id() + " would leave " + others
                    + " nodes for three copies. Add one first.");
        // R15. One that has stopped is being given up, but one that runs may only be waiting for its successor.
        Optional<Site.Level> lastOf = draining && !liveness.isAbsent(node.id())
                ? PlacementPlanner.lastOfAThird(node.id(), map, liveness)
                : Optional.empty();
        if (lastOf.isPresent())
            return Ruling.refusal("Draining node " + node.id() + " would leave two "
                    + lastOf.get().word()
                    + "s, and losing either could then lose data. Add a node in "
                    + node.site().domain(lastOf.get())
                    + " or in a new one first. To go on with two all the same, stop the node, and then drain it.");
        String answer = draining
                ? "Node " + node.id() + " is draining. It can be stopped once status shows it as drained."
                : "Node " + node.id() + " will take its share of shards again.";
        return new Ruling(
                map.withEachNode(each -> each.id() == node.id() ? each.withDraining(draining) : each), answer);
    }

    void maintain(AdminRequest request, Maintenance maintenance) {
        if (!request.argument(0).matches("\\d{1,15}")) {
            request.refuse("'" + request.argument(0) + "' is no number of milliseconds.");
            return;
        }
        long forMs = Long.parseLong(request.argument(0));
        NodeSelector selector = NodeSelector.of(
                request.arguments().subList(1, request.arguments().size()));
        edit(request, map -> maintained(map, selector, forMs, maintenance));
    }

    private static Ruling maintained(ClusterMap map, NodeSelector selector, long forMs, Maintenance maintenance) {
        List<Integer> nodes = selector.in(map);
        if (nodes.isEmpty()) return Ruling.refusal(selector.whyEmpty());
        LOG.info("An operator holds off the repair of {} for {} ms", selector, forMs);
        String answer = forMs == 0
                ? "The maintenance of " + StatusFormat.nodes(nodes) + " is over."
                : "For " + StatusFormat.duration(forMs) + ", the copies on " + StatusFormat.nodes(nodes)
                        + " will not be made again elsewhere.";
        return new Ruling(maintenance.set(map, nodes, forMs), answer);
    }

    void checkStop(AdminRequest request, StopChecks stops) {
        NodeSelector selector = NodeSelector.of(request.arguments());
        if (selector.in(state.map()).isEmpty()) request.refuse(selector.whyEmpty());
        else stops.askIfSafe(selector, request::answerText);
    }

    void finishUpgrade(AdminRequest request) {
        edit(request, this::upgraded);
    }

    private Ruling upgraded(ClusterMap map) {
        var upgrade = new UpgradeProgress(map, liveness, leases.list());
        int target = upgrade.target();
        if (!liveness.isComplete()) {
            return Ruling.refusal("Not every node has " + AdminCommand.TOO_SOON);
        } else if (target == map.protocol()) {
            String switching = upgrade.switching();
            return new Ruling(
                    map,
                    switching.isEmpty()
                            ? "Protocol version " + target + " is in force, and no running node speaks a later one."
                            : switching);
        } else if (!upgrade.obstacles().isEmpty()) {
            return Ruling.refusal("Not every node and program is known to speak protocol version " + target + ". "
                    + upgrade.obstacles());
        } else if (!askers.allSpeak(target)) {
            return Ruling.refusal("A view server or a command that does not speak protocol version " + target
                    + " is connected. Upgrade or stop it.");
        }
        LOG.info("An operator finishes the upgrade to protocol version {}", target);
        return new Ruling(map.withProtocol(target), AdminCommand.SWITCHING + target + ".");
    }

    void releaseHeld(AdminRequest request) {
        edit(request, map -> released(map, request.argument(0)));
    }

    private static Ruling released(ClusterMap map, String cluster) {
        if (!cluster.equals(Long.toString(map.cluster())))
            return Ruling.refusal("That was meant for another cluster. This one may have been salvaged again since.");
        if (map.ancestry().isFounding()) return Ruling.refusal("The salvage has not ended yet.");
        if (map.ancestry().isHolding()) LOG.info("An operator releases what the salvage has held");
        return new Ruling(
                map.withAncestry(map.ancestry().with(Salvages.Hold.NONE)),
                "The hold has ended. The next cycles free whatever no root or program leads to.");
    }

    void forget(AdminRequest request) {
        edit(request, map -> forgotten(map, request.argument(0)));
    }

    private Ruling forgotten(ClusterMap map, String name) {
        // A copy of this very request may have taken the address out of the edited map.
        int id = NodeRemoval.idOf(name, map.nodeAt(name) != null ? map : state.map());
        if (id == 0) return noSuchNode(name);
        String answer = "Node " + id + " is forgotten.";
        if (map.node(id) == null) return new Ruling(map, answer);
        if (liveness.isHeard(id) || state.map().node(id) == null)
            return Ruling.refusal("Node " + id + " is running, and would join again. Drain it and stop it first.");
        // A node that is running may only have yet to find this coordinator.
        if (liveness.report(id) == null && !liveness.isComplete())
            return Ruling.refusal("Node " + id + " has not " + AdminCommand.TOO_SOON);
        if (liveness.isNeeded(id, map))
            return Ruling.refusal(
                    "Node " + id + " still has members. Drain it, or wait until they have been replaced.");
        return new Ruling(
                map.withNodes(
                        map.nodes().stream().filter(other -> other.id() != id).toList(), map.highestNode()),
                answer);
    }

    void recover(AdminRequest request) {
        if (request.namesGoneNodes()) remove(request);
        else recoverShard(request);
    }

    private void remove(AdminRequest request) {
        NodeRemoval removal = NodeRemoval.of(state.map(), liveness, request);
        if (removal == null) return;
        RemovalPlan plan = removal.plan();
        if (!removal.isToBeDone(plan)) {
            request.answer(plan::write);
            return;
        }
        removal.nodes().forEach(liveness::declareDead);
        removal.carryOut(plan, host::excuse);
        Map<Integer, ShardEntry> next = removal.placements(plan);
        if (next.isEmpty()) request.answer(plan::write);
        else edit(request, map -> removal.replaced(map, next), () -> request.answer(plan::write));
    }

    private void recoverShard(AdminRequest request) {
        if (request.number() == Refs.DIRECTORY) {
            request.refuse("The directory has a leader, so it needs no recovery.");
            return;
        }
        ShardEntry shard = state.map().shard(request.number());
        if (shard == null || !shard.open()) {
            request.refuse("There is no shard '" + request.argument(0) + "'.");
            return;
        }
        NodeRemoval.recoverGroup(state.map(), shard, liveness, request, host::excuse);
    }

    private static Ruling noSuchNode(String name) {
        return Ruling.refusal("There is no node '" + name + "'. Give its id or its address.");
    }

    /** @param map what a command makes of the map, or null if it is refused */
    private record Ruling(@Nullable ClusterMap map, String text) {
        static Ruling refusal(String why) {
            return new Ruling(null, why);
        }
    }

    /** The command is judged as its edit is applied, since other edits may come between its arrival and that. */
    private void edit(AdminRequest request, Function<ClusterMap, Ruling> command) {
        Ruling[] ruling = new Ruling[1];
        edit(
                request,
                map -> {
                    ruling[0] = command.apply(map);
                    return Objects.requireNonNullElse(ruling[0].map, map);
                },
                () -> {
                    if (ruling[0].map == null) request.refuse(ruling[0].text);
                    else request.answerText(ruling[0].text);
                });
    }

    private void edit(AdminRequest request, UnaryOperator<ClusterMap> change, Runnable done) {
        if (editor.isBusy()) request.refuse("The directory is busy. Try again.");
        else editor.edit(change, done);
    }
}
