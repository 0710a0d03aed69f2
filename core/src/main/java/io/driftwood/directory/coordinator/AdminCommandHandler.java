package io.driftwood.directory.coordinator;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RemovalPlan;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
        NodeEntry node = find(request);
        if (node == null) return;
        long others = state.map().nodes().stream()
                .filter(other -> other.id() != node.id() && !other.draining())
                .filter(other -> liveness.stateOf(other.id()) != Liveness.DEAD)
                .count();
        if (draining && others < REPLICATION_FACTOR) {
            request.refuse("Draining node " + node.id() + " would leave " + others
                    + " nodes for three copies. Add one first.");
            return;
        }
        String answer = draining
                ? "Node " + node.id() + " is draining. It can be stopped once status shows it as drained."
                        + LeftOutCopies.keptOn(node.id(), state.map())
                : "Node " + node.id() + " will take its share of shards again.";
        edit(request, map -> withDraining(map, node.id(), draining), () -> request.answerText(answer));
    }

    private static ClusterMap withDraining(ClusterMap map, int id, boolean draining) {
        List<NodeEntry> nodes = map.nodes().stream()
                .map(node -> node.id() != id
                        ? node
                        : new NodeEntry(id, node.address(), node.host(), node.memoryLimitBytes(), draining))
                .toList();
        return map.withNodes(nodes, map.highestNode());
    }

    void forget(AdminRequest request) {
        NodeEntry node = find(request);
        if (node == null) return;
        int id = node.id();
        if (liveness.isHeard(id)) {
            request.refuse("Node " + id + " is running, and would join again. Drain it and stop it first.");
            return;
        }
        // A node that is running may only have yet to find this coordinator.
        if (liveness.report(id) == null && !liveness.isComplete()) {
            request.refuse("Node " + id + " has not " + AdminCommand.TOO_SOON);
            return;
        }
        // Checked within the edit, because the map that it is applied to may be newer than the one here.
        UnaryOperator<ClusterMap> forget = map -> (request.isForced()
                        ? liveness.isNeeded(id, map)
                        : !liveness.holdsNothing(id, map))
                ? map
                : map.withNodes(
                        map.nodes().stream().filter(other -> other.id() != id).toList(), map.highestNode());
        edit(request, forget, () -> {
            if (state.map().node(id) == null) request.answerText("Node " + id + " is forgotten.");
            else if (!liveness.isNeeded(id, state.map()))
                request.refuse("Node " + id + " is not forgotten." + LeftOutCopies.keptOn(id, state.map()));
            else request.refuse("Node " + id + " still has members. Drain it, or wait until they have been replaced.");
        });
    }

    void recover(AdminRequest request) {
        if (request.namesGoneNodes()) remove(request);
        else if (request.saysAllStarted()) resumeCycles(request);
        else if (request.givesUpLeftOut()) giveUp(request);
        else recoverShard(request);
    }

    private void giveUp(AdminRequest request) {
        String name = request.argument(2);
        ShardEntry shard = name.matches("\\d{1,9}") ? state.map().shard(Integer.parseInt(name)) : null;
        if (shard == null) request.refuse("There is no shard '" + name + "'.");
        else LeftOutCopies.giveUp(shard, liveness, request, process -> host.giveUp(shard.id(), process));
    }

    private void resumeCycles(AdminRequest request) {
        if (!state.map().lost().awaited()) {
            request.answerText("Cycles are not waiting for any node.");
            return;
        }
        List<Integer> heard = state.map().nodes().stream()
                .map(NodeEntry::id)
                .filter(liveness::isHeard)
                .toList();
        String risk =
                "The coordinator hears from " + StatusFormat.nodes(heard) + ". If only other nodes have some shard,"
                        + " and it is not listed, cycles free all that only its objects lead to.";
        if (!liveness.isComplete()) request.refuse("Not every node has " + AdminCommand.TOO_SOON);
        else if (!request.isForced())
            request.answerText("Nothing has been done yet. " + risk + " --force lets them run.");
        else
            edit(
                    request,
                    map -> map.withLost(map.lost().withAwaited(false)),
                    () -> request.answerText("Cycles run again. " + risk));
    }

    private void remove(AdminRequest request) {
        NodeRemoval removal = NodeRemoval.of(state.map(), liveness, request);
        if (removal == null) return;
        RemovalPlan plan = removal.plan();
        // Until then a node that is running may only have yet to find this coordinator.
        if (removal.isForced() && liveness.isComplete()) removal.nodes().forEach(liveness::declareDead);
        ClusterMap draft = state.map();
        Map<ShardEntry, ShardEntry> successors = new LinkedHashMap<>();
        boolean mayLose = false;
        for (RemovalPlan.Step step : plan.steps()) {
            ShardEntry shard = draft.shard(step.group());
            if (shard == null || !removal.forces(step)) continue;
            LOG.warn("An operator forces a recovery. {}", step.text());
            // Each is placed in view of the ones before, or all would go to the idlest node.
            ShardEntry next = ForcedRecovery.successor(draft, shard, liveness);
            successors.put(shard, next);
            mayLose |= step.action() == RemovalPlan.Action.FORCE_WITH_LOSS;
            draft = replaced(draft, shard, next);
        }
        if (successors.isEmpty()) request.answer(plan::write);
        else force(request, successors, mayLose, () -> request.answer(plan::write));
    }

    /** H5: one map has both the order and the eviction, so no node can follow the one without the other. */
    private void force(AdminRequest request, Map<ShardEntry, ShardEntry> successors, boolean mayLose, Runnable done) {
        if (!mayLose) {
            edit(request, map -> replaced(map, successors), done);
            return;
        }
        edit(request, map -> replacedAndEvicted(map, successors), () -> {
            leases.evictedByMap();
            done.run();
        });
    }

    private ClusterMap replacedAndEvicted(ClusterMap map, Map<ShardEntry, ShardEntry> successors) {
        ClusterMap next = replaced(map, successors);
        if (next.shards().equals(map.shards()))
            return map; // A repeat, which was judged before the first had been committed.
        // One more than any, so that every such order raises it, and a program that joins can tell that it has the
        // latest.
        int last = (int) Math.min(state.programs.highest() + 1L, Limit.PROGRAM_IDS.max());
        return next.withLost(next.lost().withLastEvicted(last));
    }

    private static ClusterMap replaced(ClusterMap map, Map<ShardEntry, ShardEntry> successors) {
        ClusterMap next = map;
        for (var successor : successors.entrySet()) next = replaced(next, successor.getKey(), successor.getValue());
        return next;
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
        if (OperatorsWord.answer(state.map(), shard, liveness, request, process -> host.vouch(shard.id(), process)))
            return;
        ForcedRecovery.RecoveryPlan plan = ForcedRecovery.plan(state.map(), shard, liveness, request);
        if (plan == null) return;
        LOG.warn("An operator forces a recovery. {}", plan.explanation());
        force(request, Map.of(shard, plan.group()), plan.evicts(), () -> request.answerText(plan.explanation()));
    }

    private static ClusterMap replaced(ClusterMap map, ShardEntry before, ShardEntry after) {
        for (int node : after.nodes()) {
            if (map.node(node) == null) return map;
        }
        List<ShardEntry> shards = map.shards().stream()
                .map(shard -> shard.id() == before.id() && shard.epoch() == before.epoch() ? after : shard)
                .toList();
        return map.withShards(shards, map.highestShard());
    }

    private @Nullable NodeEntry find(AdminRequest request) {
        NodeEntry node = editor.find(request.argument(0));
        if (node == null) request.refuse("There is no node '" + request.argument(0) + "'. Give its id or its address.");
        return node;
    }

    private void edit(AdminRequest request, UnaryOperator<ClusterMap> change, Runnable done) {
        if (editor.isBusy()) request.refuse("The directory is busy. Try again.");
        else editor.edit(change, done);
    }
}
