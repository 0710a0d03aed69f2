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
 * @param epoch how many times the group has gone on from a last member
 */
public record Configuration(int epoch, List<Identity> voters, List<Identity> learners, Lineage lineage) {
    public static final Configuration NONE = founding(List.of());

    public static Configuration founding(List<Identity> founders) {
        return new Configuration(0, founders, List.of(), Lineage.NONE);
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
        return new Configuration(epoch, except(voters, node), except(learners, node), lineage);
    }

    /** Adds a learner, in place of any other member on its node. */
    public Configuration withLearner(Identity member) {
        return new Configuration(epoch, except(voters, member.node()), plus(learners, member), lineage);
    }

    public Configuration withVoter(Identity member) {
        return new Configuration(epoch, plus(voters, member), except(learners, member.node()), lineage);
    }

    public Configuration withLineage(Lineage next) {
        return new Configuration(epoch, voters, learners, next);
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
        lineage.write(out.i32(epoch).list(voters, Identity::write).list(learners, Identity::write));
    }

    public static Configuration read(Reader in) {
        return new Configuration(in.i32(), in.list(Identity::read), in.list(Identity::read), Lineage.read(in));
    }

    @Override
    public String toString() {
        return "voters " + voters + (learners.isEmpty() ? "" : ", learners " + learners);
    }
}
