package io.driftwood.directory;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.Observations.Liveness;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operators' commands. Each is answered once it is committed, and a repeat finds its work already done. */
final class Commands {
    private static final Logger LOG = LoggerFactory.getLogger(Commands.class);

    private final Ledger ledger;
    private final MapEditor editor;
    private final Census census;
    private final Leases leases;

    Commands(Ledger ledger, MapEditor editor, Census census, Leases leases) {
        this.ledger = ledger;
        this.editor = editor;
        this.census = census;
        this.leases = leases;
    }

    void evict(Ask ask) {
        int program = ask.number();
        if (program <= 0 || program > ledger.programs.highest()) {
            ask.refuse("There is no program '" + ask.argument(0) + "'.");
        } else if (ledger.programs.live(program) == null) {
            ask.say("Program " + program + " has expired.");
        } else {
            LOG.info("An operator evicts program {}", program);
            leases.evict(program, () -> ask.say("Program " + program + " has expired. What only it held is garbage."));
        }
    }

    void drain(Ask ask, boolean draining) {
        NodeEntry node = find(ask);
        if (node == null) return;
        long others = ledger.map().nodes().stream()
                .filter(other -> other.id() != node.id() && !other.draining())
                .filter(other -> census.liveness(other.id()) != Liveness.DEAD)
                .count();
        if (draining && others < REPLICATION_FACTOR) {
            ask.refuse("Draining node " + node.id() + " would leave " + others
                    + " nodes for three copies. Add one first.");
            return;
        }
        String answer = draining
                ? "Node " + node.id() + " is draining. It can be stopped once status shows it as drained."
                : "Node " + node.id() + " will take its share of shards again.";
        edit(ask, map -> withDraining(map, node.id(), draining), () -> ask.say(answer));
    }

    private static ClusterMap withDraining(ClusterMap map, int id, boolean draining) {
        List<NodeEntry> nodes = map.nodes().stream()
                .map(node -> node.id() != id
                        ? node
                        : new NodeEntry(id, node.address(), node.host(), node.memoryLimitBytes(), draining))
                .toList();
        return map.withNodes(nodes, map.highestNode());
    }

    void forget(Ask ask) {
        NodeEntry node = find(ask);
        if (node == null) return;
        int id = node.id();
        if (census.isHeard(id)) {
            ask.refuse("Node " + id + " is running, and would join again. Drain it and stop it first.");
            return;
        }
        // Checked within the edit, because the map that it is applied to may be newer than the one here.
        UnaryOperator<ClusterMap> forget = map -> census.isNeeded(id, map)
                ? map
                : map.withNodes(
                        map.nodes().stream().filter(other -> other.id() != id).toList(), map.highestNode());
        edit(ask, forget, () -> {
            if (ledger.map().node(id) == null) ask.say("Node " + id + " is forgotten.");
            else ask.refuse("Node " + id + " still has members. Drain it, or wait until they have been replaced.");
        });
    }

    void recover(Ask ask) {
        if (ask.number() == Refs.DIRECTORY) {
            ask.refuse("The directory has a leader, so it needs no recovery.");
            return;
        }
        ShardEntry shard = ledger.map().shard(ask.number());
        if (shard == null || !shard.open()) {
            ask.refuse("There is no shard '" + ask.argument(0) + "'.");
            return;
        }
        Recovery.Plan plan = Recovery.plan(ledger.map(), shard, census, ask);
        if (plan == null) return;
        LOG.warn("An operator forces a recovery. {}", plan.account());
        edit(ask, map -> replaced(map, shard, plan.group()), () -> ask.say(plan.account()));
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

    private @Nullable NodeEntry find(Ask ask) {
        NodeEntry node = editor.find(ask.argument(0));
        if (node == null) ask.refuse("There is no node '" + ask.argument(0) + "'. Give its id or its address.");
        return node;
    }

    private void edit(Ask ask, UnaryOperator<ClusterMap> change, Runnable done) {
        if (editor.isBusy()) ask.refuse("The directory is busy. Try again.");
        else editor.edit(change, done);
    }
}
