package io.driftwood.torture.fault;

import io.driftwood.torture.hostile.HostileClient;
import io.driftwood.torture.load.LargeObject;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.wire.ClusterStatus;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** Attacks by a {@link HostileClient}. It dials nodes directly, so no fault of the network spares them. */
final class ClientFaults {
    /** By docs/operating/sizing.md: torture's {@code memory}, what a node takes besides under load, and the buffers' budget. */
    private static final int MAX_RESIDENT_MIB = 512 + 380 + 960;

    private ClientFaults() {}

    static void onNode(FaultContext context, String name, Consumer<HostileClient> attack) {
        attack(context, name, context.node(), shardOf(context).id(), attack);
    }

    /**
     * The attack is also given the id of a large object. Afterwards the shard must serve an honest program, and a member
     * must be able to restart on all that it accepted, while the hostile programs still have their leases.
     */
    static void onShard(FaultContext context, String name, ObjLongConsumer<HostileClient> attack) {
        int shard = shardOf(context).id();
        try (LargeObject object = new LargeObject(context.access(), context.recorder(), shard)) {
            int leader = context.poller().last().shards().stream()
                    .filter(group -> group.id() == shard)
                    .mapToInt(ClusterStatus.Group::leader)
                    .sum();
            attack(context, name, find(context, leader), shard, client -> attack.accept(client, object.id()));
            object.checkServed(name);
        }
        ClusterRepair.reviveIfDead(context.node(), context.recorder());
        context.node().kill();
        context.node().start();
    }

    private static void attack(
            FaultContext context, String name, NodeProcess victim, int shard, Consumer<HostileClient> attack) {
        NodeProcess coordinator = find(context, context.poller().last().coordinator());
        ClusterStatus status = context.poller().last();
        List<InetSocketAddress> members = Stream.concat(
                        Stream.of(victim),
                        status.shards().stream()
                                .filter(group -> group.id() == shard)
                                .flatMap(group -> FaultContext.members(context.testbed(), status, group).stream()))
                .distinct()
                .map(NodeProcess::realAddress)
                .toList();
        HostileClient client = new HostileClient(
                coordinator.realAddress(), members, shard, context.access().programCredentials());
        attack.accept(client);
        long residentMiB = victim.peakResidentMiB();
        context.details()
                .add("shard %d at %s: %s; %d MiB".formatted(shard, victim.name(), client.describe(), residentMiB));
        context.recorder()
                .begin(LoadNames.WATCH, "resident", victim.name())
                .note(name)
                .expect(MAX_RESIDENT_MIB)
                .done(residentMiB);
        if (!client.landed())
            context.recorder()
                    .begin(LoadNames.WATCH, "skipped", "some of " + name)
                    .note("the attack did not get through")
                    .done(0);
    }

    /** One that the node leads, or failing that one that it is a member of, or any. */
    private static ClusterStatus.Group shardOf(FaultContext context) {
        ClusterStatus status = context.poller().last();
        return status.shards().stream()
                .max(Comparator.comparing((ClusterStatus.Group shard) -> FaultContext.find(
                                        context.testbed(), status, shard.leader())
                                .anyMatch(context.node()::equals))
                        .thenComparing(shard -> FaultContext.members(context.testbed(), status, shard)
                                .contains(context.node())))
                .orElseThrow();
    }

    private static NodeProcess find(FaultContext context, int id) {
        return FaultContext.find(context.testbed(), context.poller().last(), id)
                .findFirst()
                .orElse(context.node());
    }
}
