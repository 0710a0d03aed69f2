package io.driftwood.torture.fault;

import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Testbed;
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
record FaultContext(
        Testbed testbed,
        StatusPoller poller,
        ClusterAccess access,
        Recorder recorder,
        SplittableRandom random,
        NodeProcess node,
        ProgramProcess program,
        List<String> details) {

    void lastFor(int minMs, int maxMs) {
        Clock.sleepMs(random.nextInt(minMs, maxMs + 1));
    }

    List<String> nodeNames() {
        return testbed.nodes().stream().map(NodeProcess::name).toList();
    }

    List<String> everyone() {
        return Stream.concat(nodeNames().stream(), testbed.programs().stream().map(ProgramProcess::name))
                .toList();
    }

    /** The members of a shard that the node belongs to, with the node first. */
    List<NodeProcess> partners() {
        ClusterStatus status = poller.last();
        List<NodeProcess> partners = new ArrayList<>(List.of(node));
        status.shards().stream()
                .map(shard -> members(testbed, status, shard))
                .filter(members -> members.contains(node))
                .findFirst()
                .ifPresent(members ->
                        members.stream().filter(member -> member != node).forEach(partners::add));
        return partners;
    }

    static List<NodeProcess> members(Testbed testbed, ClusterStatus status, ClusterStatus.Group group) {
        return group.members().stream()
                .flatMap(member -> find(testbed, status, member.node()))
                .toList();
    }

    static Stream<NodeProcess> find(Testbed testbed, ClusterStatus status, int id) {
        return status.nodes().stream()
                .filter(known -> known.id() == id)
                .flatMap(known ->
                        testbed.nodes().stream().filter(node -> node.address().equals(known.address())));
    }
}
