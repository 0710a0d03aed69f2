package io.driftwood.raft;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;

/**
 * R15. Finds a voter on its way out that gives its zone, rack or host two votes of three, as when a move within it overlaps a repair.
 * That domain confirms nothing alone (R13), but to lose it would take a salvage, so the voter is better dropped.
 *
 * <p>A group that is spreading from two domains to three looks just the same, and needs its third voter. Only the voters that it had
 * before tell the two apart. So a leader leaves alone any crowding that it has inherited.
 */
final class Crowding {
    private static final int VOTERS = 3;

    private final MemberContext member;

    /** The latest that had three voters or more, and no new crowding; or else the one that this leader was elected in. */
    private Configuration former;

    Crowding(MemberContext member) {
        this.member = member;
        former = member.log().configuration();
    }

    /** The node of such a voter in the present configuration. Call it before each change. */
    OptionalInt review() {
        Configuration present = member.log().configuration();
        if (present == former) return OptionalInt.empty();
        OptionalInt crowder = in(present);
        if (crowder.isEmpty() && present.voters().size() >= VOTERS) former = present;
        return crowder;
    }

    /** The same, of one that might follow it. */
    OptionalInt in(Configuration configuration) {
        GroupPlacement placement = member.placement();
        if (placement == null || configuration.voters().size() != VOTERS) return OptionalInt.empty();
        List<Integer> voters = Configuration.nodes(configuration.voters());
        for (int node : voters) {
            List<String> site = member.context().sites().get().apply(node);
            if (site == null || placement.nodes().contains(node)) continue;
            for (int level = 0; level < site.size(); level++) {
                if (Collections.frequency(domains(voters, level), site.get(level)) > 1
                        && GroupPlacement.isSpread(domains(placement.nodes(), level))
                        && GroupPlacement.isSpread(domains(Configuration.nodes(former.voters()), level)))
                    return OptionalInt.of(node);
            }
        }
        return OptionalInt.empty();
    }

    private List<String> domains(List<Integer> nodes, int level) {
        return nodes.stream()
                .map(member.context().sites().get()::apply)
                .filter(Objects::nonNull)
                .map(site -> site.get(level))
                .toList();
    }
}
