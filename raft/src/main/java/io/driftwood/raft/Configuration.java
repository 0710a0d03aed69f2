package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who the members of a group are. It is an entry of the log, in force from the moment that it is appended. A node has
 * at most one member.
 *
 * @param loss what the forced recovery that began this epoch may have lost, in words
 */
record Configuration(int epoch, List<Identity> voters, List<Identity> learners, String loss) {
    static final Configuration NONE = new Configuration(0, List.of(), List.of(), "");

    int majority() {
        return voters.size() / 2 + 1;
    }

    List<Identity> members() {
        return learners.isEmpty()
                ? voters
                : Stream.concat(voters.stream(), learners.stream()).toList();
    }

    @Nullable
    Identity on(int node) {
        for (Identity member : members()) if (member.node() == node) return member;
        return null;
    }

    Configuration without(int node) {
        return new Configuration(epoch, except(voters, node), except(learners, node), loss);
    }

    /** Adds a learner, in place of any other member on its node. */
    Configuration withLearner(Identity member) {
        return new Configuration(epoch, except(voters, member.node()), plus(learners, member), loss);
    }

    Configuration withVoter(Identity member) {
        return new Configuration(epoch, plus(voters, member), except(learners, member.node()), loss);
    }

    static List<Integer> nodes(List<Identity> members) {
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

    void write(Writer out) {
        out.u8(epoch)
                .list(voters, Identity::write)
                .list(learners, Identity::write)
                .string(loss);
    }

    static Configuration read(Reader in) {
        return new Configuration(in.u8(), in.list(Identity::read), in.list(Identity::read), in.string());
    }

    @Override
    public String toString() {
        return "voters " + voters + (learners.isEmpty() ? "" : ", learners " + learners);
    }
}
