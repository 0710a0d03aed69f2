package io.driftwood.torture.fault;

import io.driftwood.torture.load.Access;
import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.Lab;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One fault in progress.
 *
 * @param node its victim, or the node that it centres on
 * @param program its victim, if it is a fault of programs
 * @param details what it goes on to choose, for the record
 */
record Strike(
        Lab lab,
        Watcher watcher,
        Access access,
        Recorder recorder,
        SplittableRandom random,
        NodeProcess node,
        ProgramProcess program,
        List<String> details) {

    void lastFor(int leastMs, int mostMs) {
        Clock.sleepMs(random.nextInt(leastMs, mostMs + 1));
    }

    List<String> nodeNames() {
        return lab.nodes().stream().map(NodeProcess::name).toList();
    }

    List<String> everyone() {
        return Stream.concat(nodeNames().stream(), lab.programs().stream().map(ProgramProcess::name))
                .toList();
    }

    /** The members of a shard that the node belongs to, with the node first. */
    List<NodeProcess> partners() {
        ClusterStatus status = watcher.last();
        List<NodeProcess> partners = new ArrayList<>(List.of(node));
        status.shards().stream()
                .map(shard -> members(lab, status, shard))
                .filter(members -> members.contains(node))
                .findFirst()
                .ifPresent(members ->
                        members.stream().filter(member -> member != node).forEach(partners::add));
        return partners;
    }

    static List<NodeProcess> members(Lab lab, ClusterStatus status, ClusterStatus.Group group) {
        return group.members().stream()
                .flatMap(member -> find(lab, status, member.node()))
                .toList();
    }

    static Stream<NodeProcess> find(Lab lab, ClusterStatus status, int id) {
        return status.nodes().stream()
                .filter(known -> known.id() == id)
                .flatMap(known ->
                        lab.nodes().stream().filter(node -> node.address().equals(known.address())));
    }
}
