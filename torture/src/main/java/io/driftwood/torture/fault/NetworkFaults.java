package io.driftwood.torture.fault;

import io.driftwood.torture.machine.FaultProxy.LinkFault;
import io.driftwood.torture.machine.FaultProxy.Rule;
import io.driftwood.torture.machine.NodeProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Faults of the network. Torture's own connections, over which it asks for the status, are spared. */
final class NetworkFaults {
    private NetworkFaults() {}

    static void cut(FaultContext context) {
        impose(context, between(victim(context), context.everyone(), cutOf(context)));
    }

    /** Programs still reach it, so a leader that answers by itself is caught. */
    static void cutFromNodes(FaultContext context) {
        impose(context, between(victim(context), context.nodeNames(), cutOf(context)));
    }

    static void oneWayCut(FaultContext context) {
        boolean deaf = context.random().nextBoolean();
        context.details().add(deaf ? "it hears nothing" : "nobody hears it");
        List<String> others = context.random().nextBoolean() ? context.everyone() : context.nodeNames();
        impose(context, List.of(between(victim(context), others, cutOf(context)).get(deaf ? 1 : 0)));
    }

    /** It loses some peers, which can all still reach each other and the rest. */
    static void partialCut(FaultContext context) {
        List<String> lost = new ArrayList<>(List.of(context.partners().getLast().name()));
        context.everyone().stream()
                .filter(_ -> context.random().nextInt(4) == 0)
                .forEach(lost::add);
        context.details().add("from " + lost);
        impose(context, between(victim(context), lost, cutOf(context)));
    }

    /** Two sides, each with programs: those beside the victim can be shown stale values. */
    static void split(FaultContext context) {
        Set<String> side =
                new HashSet<>(Set.of(context.node().name(), context.program().name()));
        context.nodeNames().stream()
                .filter(_ -> context.random().nextInt(4) == 0)
                .forEach(side::add);
        context.details().add("one side is " + side);
        List<String> rest =
                context.everyone().stream().filter(name -> !side.contains(name)).toList();
        impose(context, between(side, rest, cutOf(context)));
    }

    static void delay(FaultContext context) {
        int maxMs = context.random().nextBoolean() ? 30 : 400;
        degrade(context, new LinkFault.Delay(maxMs));
    }

    static void loss(FaultContext context) {
        degrade(context, new LinkFault.Loss(context.random().nextBoolean() ? 0.005 : 0.1));
    }

    private static void degrade(FaultContext context, LinkFault linkFault) {
        boolean everywhere = context.random().nextInt(3) == 0;
        context.details().add(linkFault + (everywhere ? " everywhere" : ""));
        Set<String> all = Set.copyOf(context.everyone());
        impose(context, everywhere ? List.of(new Rule(all, all, linkFault)) : between(victim(context), all, linkFault));
    }

    static void whileCutOff(FaultContext context, NodeProcess node, Runnable action) {
        context.details().add(node.name() + " cut off");
        during(context, between(List.of(node.name()), context.everyone(), new LinkFault.Cut(true)), action);
    }

    static List<Rule> between(Collection<String> one, Collection<String> other, LinkFault linkFault) {
        return List.of(
                new Rule(Set.copyOf(one), Set.copyOf(other), linkFault),
                new Rule(Set.copyOf(other), Set.copyOf(one), linkFault));
    }

    static LinkFault cutOf(FaultContext context) {
        return new LinkFault.Cut(context.random().nextBoolean());
    }

    static void during(FaultContext context, List<Rule> rules, Runnable action) {
        context.testbed().proxy().impose(rules);
        try {
            action.run();
        } finally {
            context.testbed().proxy().lift(rules);
        }
    }

    private static void impose(FaultContext context, List<Rule> rules) {
        during(context, rules, () -> context.lastFor(700, 7_000));
    }

    private static List<String> victim(FaultContext context) {
        return List.of(context.node().name());
    }
}
