package io.driftwood.torture.fault;

import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Switchboard.Rule;
import io.driftwood.torture.machine.Switchboard.Trouble;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Faults of the network. Torture's own connections, over which it asks for the status, are spared. */
final class NetworkFaults {
    private NetworkFaults() {}

    static void cut(Strike strike) {
        impose(strike, between(victim(strike), strike.everyone(), cutOf(strike)));
    }

    /** Programs still reach it, so a leader that answers by itself is caught. */
    static void cutFromNodes(Strike strike) {
        impose(strike, between(victim(strike), strike.nodeNames(), cutOf(strike)));
    }

    static void oneWayCut(Strike strike) {
        boolean deaf = strike.random().nextBoolean();
        strike.details().add(deaf ? "it hears nothing" : "nobody hears it");
        List<String> others = strike.random().nextBoolean() ? strike.everyone() : strike.nodeNames();
        impose(strike, List.of(between(victim(strike), others, cutOf(strike)).get(deaf ? 1 : 0)));
    }

    /** It loses some peers, which can all still reach each other and the rest. */
    static void partialCut(Strike strike) {
        List<String> lost = new ArrayList<>(List.of(strike.partners().getLast().name()));
        strike.everyone().stream().filter(_ -> strike.random().nextInt(4) == 0).forEach(lost::add);
        strike.details().add("from " + lost);
        impose(strike, between(victim(strike), lost, cutOf(strike)));
    }

    /** Two sides, each with programs: those beside the victim can be shown stale values. */
    static void split(Strike strike) {
        Set<String> side =
                new HashSet<>(Set.of(strike.node().name(), strike.program().name()));
        strike.nodeNames().stream().filter(_ -> strike.random().nextInt(4) == 0).forEach(side::add);
        strike.details().add("one side is " + side);
        List<String> rest =
                strike.everyone().stream().filter(name -> !side.contains(name)).toList();
        impose(strike, between(side, rest, cutOf(strike)));
    }

    static void delay(Strike strike) {
        int maxMs = strike.random().nextBoolean() ? 30 : 400;
        degrade(strike, new Trouble.Delay(maxMs));
    }

    static void loss(Strike strike) {
        degrade(strike, new Trouble.Loss(strike.random().nextBoolean() ? 0.005 : 0.1));
    }

    private static void degrade(Strike strike, Trouble trouble) {
        boolean everywhere = strike.random().nextInt(3) == 0;
        strike.details().add(trouble + (everywhere ? " everywhere" : ""));
        Set<String> all = Set.copyOf(strike.everyone());
        impose(strike, everywhere ? List.of(new Rule(all, all, trouble)) : between(victim(strike), all, trouble));
    }

    static void whileCutOff(Strike strike, NodeProcess node, Runnable action) {
        strike.details().add(node.name() + " cut off");
        during(strike, between(List.of(node.name()), strike.everyone(), new Trouble.Cut(true)), action);
    }

    static List<Rule> between(Collection<String> one, Collection<String> other, Trouble trouble) {
        return List.of(
                new Rule(Set.copyOf(one), Set.copyOf(other), trouble),
                new Rule(Set.copyOf(other), Set.copyOf(one), trouble));
    }

    static Trouble cutOf(Strike strike) {
        return new Trouble.Cut(strike.random().nextBoolean());
    }

    static void during(Strike strike, List<Rule> rules, Runnable action) {
        strike.lab().switchboard().impose(rules);
        try {
            action.run();
        } finally {
            strike.lab().switchboard().lift(rules);
        }
    }

    private static void impose(Strike strike, List<Rule> rules) {
        during(strike, rules, () -> strike.lastFor(700, 7_000));
    }

    private static List<String> victim(Strike strike) {
        return List.of(strike.node().name());
    }
}
