package io.driftwood.raft.config;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a group should be. It is a wish, which the group's leader makes true, and it may be out of date.
 *
 * @param nodes those that should have a member, at least two; the first should lead. None abandons the group, and
 *     deletes its data.
 * @param epoch raised by the directory when the group is to go on from its last possible member
 * @param heir the node of that member, without which the epoch can't begin; or 0 if there is none
 * @param founders the processes that may start the group empty. Name them until it has a leader, and never afterwards.
 * @param suspended the nodes to leave out of the configuration for now, in the order in which to drop them. They keep their copies (R9)
 * @param slow the nodes that should lead only if no other can
 */
public record GroupPlacement(
        List<Integer> nodes,
        int epoch,
        int heir,
        List<Identity> founders,
        List<Integer> suspended,
        List<Integer> slow) {

    public GroupPlacement {
        nodes = List.copyOf(nodes);
        founders = List.copyOf(founders);
        suspended = List.copyOf(suspended);
        slow = List.copyOf(slow);
    }

    public GroupPlacement(List<Integer> nodes, int epoch, int heir, List<Identity> founders) {
        this(nodes, epoch, heir, founders, List.of(), List.of());
    }

    public GroupPlacement(List<Integer> nodes, int epoch, List<Identity> founders) {
        this(nodes, epoch, 0, founders);
    }

    public static GroupPlacement of(int[] nodes, int epoch, List<Identity> founders) {
        return new GroupPlacement(Arrays.stream(nodes).boxed().toList(), epoch, founders);
    }

    /**
     * Whether it names a lone founder, which is too few to start on. That is a node's own word that its cluster has yet
     * to form, and so that its empty disk is new and not lost. No map says it, since a map can be years old.
     */
    public boolean isForming() {
        return founders.size() == 1;
    }

    /** Whether no domain has a majority, given the domain of each member. */
    public static boolean isSpread(List<?> domains) {
        return domains.stream().allMatch(domain -> 2 * Collections.frequency(domains, domain) <= domains.size());
    }

    /** Members pass it on only to find each other in a recovery, so it leaves out what only a leader acts on. */
    public void write(Writer out) {
        out.list(nodes, (node, to) -> to.i32(node)).i32(epoch).i32(heir).list(founders, Identity::write);
    }

    public static GroupPlacement read(Reader in) {
        return new GroupPlacement(in.list(Reader::i32), in.i32(), in.i32(), in.list(Identity::read));
    }

    public static Writer writeOptional(@Nullable GroupPlacement placement, Writer out) {
        out.bool(placement != null);
        if (placement != null) placement.write(out);
        return out;
    }

    public static @Nullable GroupPlacement readOptional(Reader in) {
        return in.bool() ? read(in) : null;
    }
}
