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

    /** Call it before the new machine starts. */
    void replace(Machine gone, Machine added) {
        place(added, siteOf(gone).label(level));
    }

    boolean areTogether(Machine one, Machine other) {
        return siteOf(one).label(level).equals(siteOf(other).label(level));
    }

    Site siteOf(Machine machine) {
        return place(machine, String.valueOf(order.charAt(sites.size() % order.length())));
    }

    private Site place(Machine machine, String label) {
        return sites.computeIfAbsent(machine, _ -> {
            world.log(machine + " is in " + level.word() + " " + label);
            return switch (level) {
                case ZONE -> new Site(label, "", machine.toString());
                case RACK -> new Site("", label, machine.toString());
                case HOST -> Site.ofHost(label);
            };
        });
    }
}
