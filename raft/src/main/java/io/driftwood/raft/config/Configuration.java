package io.driftwood.raft.config;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who the members of a group are. It is an entry of the log, in force from the moment that it is appended (thesis 4.1).
 * Its members are identities rather than nodes (R4), and a node has at most one.
 *
 * @param loss what the forced recovery that began this epoch may have lost, in words
 * @param forks one for each forced recovery that the log has been through
 */
public record Configuration(
        int epoch, List<Identity> voters, List<Identity> learners, String loss, Lineage lineage, List<Fork> forks) {
    public static final Configuration NONE = founding(List.of());

    /** Set in the byte of the epoch if forks follow. */
    private static final int HAS_FORKS = 0x80;

    public static Configuration founding(List<Identity> founders) {
        return new Configuration(0, founders, List.of(), "", Lineage.NONE, List.of());
    }

    public int majority() {
        return voters.size() / 2 + 1;
    }

    public List<Identity> members() {
        return learners.isEmpty()
                ? voters
                : Stream.concat(voters.stream(), learners.stream()).toList();
    }

    @Nullable
    public Identity on(int node) {
        for (Identity member : members()) if (member.node() == node) return member;
        return null;
    }

    public Configuration without(int node) {
        return new Configuration(epoch, except(voters, node), except(learners, node), loss, lineage, forks);
    }

    /** Adds a learner, in place of any other member on its node. */
    public Configuration withLearner(Identity member) {
        return new Configuration(epoch, except(voters, member.node()), plus(learners, member), loss, lineage, forks);
    }

    public Configuration withVoter(Identity member) {
        return new Configuration(epoch, plus(voters, member), except(learners, member.node()), loss, lineage, forks);
    }

    public Configuration withLineage(Lineage next) {
        return new Configuration(epoch, voters, learners, loss, next, forks);
    }

    public static List<Integer> nodes(List<Identity> members) {
        Integer[] nodes = new Integer[members.size()];
        for (int i = 0; i < nodes.length; i++) nodes[i] = members.get(i).node();
        return List.of(nodes);
    }

    private static List<Identity> except(List<Identity> members, int node) {
        return members.stream().filter(member -> member.node() != node).toList();
    }

    private static List<Identity> plus(List<Identity> members, Identity member) {
        return Stream.concat(except(members, member.node()).stream(), Stream.of(member))
                .toList();
    }

    public void write(Writer out) {
        out.u8(forks.isEmpty() ? epoch : epoch | HAS_FORKS)
                .list(voters, Identity::write)
                .list(learners, Identity::write)
                .string(loss);
        lineage.write(out);
        if (!forks.isEmpty()) out.list(forks, Fork::write);
    }

    public static Configuration read(Reader in) {
        int first = in.u8();
        return new Configuration(
                first & ~HAS_FORKS,
                in.list(Identity::read),
                in.list(Identity::read),
                in.string(),
                Lineage.read(in),
                (first & HAS_FORKS) == 0 ? List.of() : in.list(Fork::read));
    }

    @Override
    public String toString() {
        return "voters " + voters + (learners.isEmpty() ? "" : ", learners " + learners);
    }
}
