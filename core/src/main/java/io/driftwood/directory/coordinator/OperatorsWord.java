package io.driftwood.directory.coordinator;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.List;
import java.util.function.Consumer;

/**
 * R4. A group that has lost one copy, and can't rule out an old disk beside it, needs only to be told that there is none.
 * That takes no new epoch, of which a group has few. It is offered only while every listed node is up.
 */
public final class OperatorsWord {
    private OperatorsWord() {}

    /**
     * Answers a request to recover the group, and returns true, if a word is all that it needs.
     *
     * @param vouch gives the word to a process
     */
    public static boolean answer(
            ClusterMap map, ShardEntry group, NodeLiveness liveness, AdminRequest request, Consumer<Identity> vouch) {
        List<Integer> witnesses = agreedWitnesses(map, group, liveness);
        if (witnesses.isEmpty()) return false;
        String name = StatusFormat.group(group.id());
        String doubt = ForcedRecovery.aboutDoubtedEnds(group, liveness);
        String terms = name + " goes on from its best log. That loses nothing"
                + (doubt.isEmpty() ? "" : " but perhaps one write")
                + ", provided that the cluster has no nodes but the "
                + map.nodes().size()
                + " that have answered, and that none has a disk that was put back from a copy." + doubt;
        if (!request.isForced()) {
            request.answerText("Nothing has been done yet. With --force, " + terms);
            return true;
        }
        // Those with a whole copy ignore it. One with none may not be among the members that are reported.
        for (int node : witnesses) vouch.accept(new Identity(node, liveness.incarnation(node)));
        request.answerText(StatusFormat.capital(terms));
        return true;
    }

    /** The nodes whose logs decide, if every copy there is has been considered, and all come to the same; or none. */
    private static List<Integer> agreedWitnesses(ClusterMap map, ShardEntry group, NodeLiveness liveness) {
        if (liveness.leaderNode(group) != 0
                || map.nodes().stream().anyMatch(node -> liveness.stateOf(node.id()) != Liveness.UP)) return List.of();
        // One that has no problem has already heard the word, and this is a repeat.
        List<MemberStatus> stuck = Survivors.of(group, liveness).stream()
                .map(MemberReport::status)
                .filter(member -> !member.problem().isEmpty())
                .toList();
        if (stuck.isEmpty()) return List.of();
        List<Integer> witnesses = stuck.getFirst().witnesses();
        boolean agree = stuck.stream()
                .allMatch(member ->
                        member.awaitsOperatorsWord() && member.witnesses().equals(witnesses));
        return agree ? witnesses : List.of();
    }
}
