package io.driftwood.simulator.cluster;

import io.driftwood.simulator.check.DomainCheck;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Site;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Labels the machines with three hosts, racks or zones, so that moves and repairs can give one of those a group's majority (R13).
 * In some runs the first three machines have only two, and groups spread out when a third appears.
 */
final class SharedDomains {
    private static final List<String> ORDERS = List.of("abc", "aabcbc", "abaccb", "abcaabbcc");

    final DomainCheck check;

    private final World world;
    private final Site.Level level;
    private final String order;
    private final Map<Machine, Site> sites = new HashMap<>();

    SharedDomains(World world, SeededRandom random) {
        this.world = world;
        check = new DomainCheck(world);
        level = random.pick(List.of(Site.Level.values()));
        order = random.pick(ORDERS);
    }

    Site siteOf(Machine machine) {
        return sites.computeIfAbsent(machine, _ -> {
            String label = String.valueOf(order.charAt(sites.size() % order.length()));
            world.log(machine + " is in " + level.word() + " " + label);
            return switch (level) {
                case ZONE -> new Site(label, "", machine.toString());
                case RACK -> new Site("", label, machine.toString());
                case HOST -> Site.ofHost(label);
            };
        });
    }
}
