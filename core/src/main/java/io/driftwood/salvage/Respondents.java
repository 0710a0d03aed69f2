package io.driftwood.salvage;

import io.driftwood.wire.ClusterMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one cluster that have answered.
 *
 * @param answers by address, whatever their cluster
 * @param subject the cluster: that of the first seed which has one, or the latest that has taken its place
 */
record Respondents(Map<String, Standing> answers, Succession subject) {
    /**
     * @param name that which the operator has asked for. If both sides of a cut have been salvaged, it says which is meant
     * @throws SalvageException if none of them is in a cluster
     */
    static Respondents of(Map<String, Standing> answers, String name) {
        Succession subject = null;
        List<Standing> namedFirst = answers.values().stream()
                .sorted(Comparator.comparing(each -> !each.succession().name().equals(name)))
                .toList();
        for (Standing each : namedFirst) {
            boolean isLater = subject == null || each.succession().replaces(subject.cluster(), subject.name());
            // A node that has joined since a salvage knows nothing of the former clusters.
            boolean knowsMore = subject != null
                    && each.cluster() == subject.cluster()
                    && each.succession().formerIds().size()
                            > subject.formerIds().size();
            if (each.cluster() != 0 && (isLater || knowsMore)) subject = each.succession();
        }
        if (subject == null)
            throw new SalvageException("no seed that answers is in a cluster. Give a node that still has its data");
        return new Respondents(answers, subject);
    }

    /** The nodes of the cluster, and those that are set up to join it. */
    List<Standing> members() {
        return answers.values().stream()
                .filter(each -> each.cluster() == subject.cluster()
                        || (each.cluster() == 0 && isOurs(each.succession().name())))
                .toList();
    }

    /** A salvage that is run again may be given an empty node with the settings from before its first run. */
    private boolean isOurs(String name) {
        return name.equals(subject.name()) || subject.replaces(0, name);
    }

    ClusterMap latestMap() {
        return members().stream()
                .map(Standing::map)
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow();
    }

    /** Every address that some answer speaks of, and that may belong to the cluster. */
    SortedSet<String> addresses() {
        SortedSet<String> all = new TreeSet<>();
        latestMap().nodes().forEach(node -> all.add(node.address()));
        answers.values().forEach(each -> all.addAll(each.planNodes()));
        return all;
    }

    /**
     * The successor whose plan is binding and has yet to be carried out everywhere, or null. A plan binds once every node that
     * it needs has saved it, since any of them may have switched by now.
     */
    @Nullable
    Succession unfinished() {
        for (Standing each : answers.values()) {
            Succession planned = each.planned();
            if (planned == null) continue;
            if (planned.cluster() == subject.cluster()) return planned;
            boolean isEverywhere = each.planNodes().stream()
                    .map(answers::get)
                    .allMatch(other -> other != null && other.hasPlanFor(planned.cluster()));
            if (isEverywhere && planned.replaces(subject.cluster(), subject.name())) return planned;
        }
        return null;
    }

    long nextBallot(RandomGenerator random) {
        long highest = members().stream().mapToLong(Standing::ballot).max().orElse(0);
        // The low half tells apart two commands that are run at once.
        return (((highest >>> 32) + 1) << 32) | Integer.toUnsignedLong(random.nextInt());
    }
}
