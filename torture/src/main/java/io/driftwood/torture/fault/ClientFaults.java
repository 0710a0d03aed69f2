package io.driftwood.torture.fault;

import io.driftwood.torture.hostile.HostileClient;
import io.driftwood.torture.load.LargeObject;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.record.Loads;
import io.driftwood.wire.ClusterStatus;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** Attacks by a {@link HostileClient}. It dials nodes directly, so no fault of the network spares them. */
final class ClientFaults {
    private ClientFaults() {}

    static void onNode(Strike strike, String name, Consumer<HostileClient> attack) {
        attack(strike, name, strike.node(), shardOf(strike).id(), attack);
    }

    /**
     * The attack is also given the id of a large object. Afterwards the shard must serve an honest program, and a member
     * must be able to restart on all that it accepted, while the hostile programs still have their leases.
     */
    static void onShard(Strike strike, String name, ObjLongConsumer<HostileClient> attack) {
        int shard = shardOf(strike).id();
        try (LargeObject object = new LargeObject(strike.access(), strike.recorder(), shard)) {
            int leader = strike.watcher().last().shards().stream()
                    .filter(group -> group.id() == shard)
                    .mapToInt(ClusterStatus.Group::leader)
                    .sum();
            attack(strike, name, find(strike, leader), shard, client -> attack.accept(client, object.id()));
            object.checkServed(name);
        }
        Recovery.reviveIfDead(strike.node(), strike.recorder());
        strike.node().kill();
        strike.node().start();
    }

    private static void attack(
            Strike strike, String name, NodeProcess victim, int shard, Consumer<HostileClient> attack) {
        NodeProcess coordinator = find(strike, strike.watcher().last().coordinator());
        ClusterStatus status = strike.watcher().last();
        List<InetSocketAddress> members = Stream.concat(
                        Stream.of(victim),
                        status.shards().stream()
                                .filter(group -> group.id() == shard)
                                .flatMap(group -> Strike.members(strike.lab(), status, group).stream()))
                .distinct()
                .map(NodeProcess::realAddress)
                .toList();
        HostileClient client = new HostileClient(
                coordinator.realAddress(), members, shard, strike.access().programCredentials());
        attack.accept(client);
        strike.details().add("shard %d at %s: %s".formatted(shard, victim.name(), client.describe()));
        if (!client.landed())
            strike.recorder()
                    .begin(Loads.WATCH, "skipped", "some of " + name)
                    .note("the attack did not get through")
                    .done(0);
    }

    /** One that the node leads, or failing that one that it is a member of, or any. */
    private static ClusterStatus.Group shardOf(Strike strike) {
        ClusterStatus status = strike.watcher().last();
        return status.shards().stream()
                .max(Comparator.comparing(
                                (ClusterStatus.Group shard) -> Strike.find(strike.lab(), status, shard.leader())
                                        .anyMatch(strike.node()::equals))
                        .thenComparing(shard ->
                                Strike.members(strike.lab(), status, shard).contains(strike.node())))
                .orElseThrow();
    }

    private static NodeProcess find(Strike strike, int id) {
        return Strike.find(strike.lab(), strike.watcher().last(), id)
                .findFirst()
                .orElse(strike.node());
    }
}
