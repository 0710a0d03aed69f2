package io.driftwood.torture;

import io.driftwood.torture.fault.Fault;
import io.driftwood.torture.machine.Keyring;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a run is to do.
 *
 * @param minutes no round begins that would end long after this
 * @param nodeCommand starts a node, given its options; its last word is the subcommand
 * @param only the faults and scenes to use; empty for all
 * @param mayMount whether to try to give each node a file system of its own
 * @param tls whether our own cluster has TLS and tokens
 * @param busyMachine whether other work shares the machine, and may hold up a probe unseen
 * @param existing the seeds of a cluster to use as it is, with no faults of ours; empty to start one
 * @param credentials for such a cluster, or empty
 * @param shared names registers that runs on other machines use too, or is empty
 */
public record Plan(
        double minutes,
        long seed,
        Path directory,
        int nodes,
        int programs,
        double intensity,
        List<String> nodeCommand,
        List<String> only,
        boolean mayMount,
        boolean tls,
        boolean keepGoing,
        boolean busyMachine,
        List<String> existing,
        String credentials,
        String shared) {

    public Plan {
        require(minutes > 0, "the minutes must be positive");
        require(nodes >= 3, "a cluster needs three nodes");
        require(programs >= 1, "there must be a program");
        require(intensity > 0, "the intensity must be positive");
        require(shared.isEmpty() || !existing.isEmpty(), "--shared goes with --cluster");
        for (String word : only) require(words().contains(word), "'" + word + "' is not one of " + words());
    }

    private static void require(boolean holds, String message) {
        if (!holds) throw new IllegalArgumentException(message);
    }

    private static List<String> words() {
        return Stream.concat(
                        Stream.of(Fault.values()).map(Fault::word),
                        Stream.of(
                                        Act.ONE_NODE_PAUSED,
                                        Act.SHARD_OUTAGE,
                                        Act.PROGRAM_OUTAGE,
                                        Act.MAINTENANCE,
                                        Act.PROGRAM_HALF_CUT,
                                        Act.DIRECTORY_OUTAGE,
                                        Act.DEAD_PROGRAM,
                                        Act.COORDINATOR_LINK_CUT,
                                        Act.COORDINATOR_CUT,
                                        Act.TICKETS,
                                        Act.RESTORE,
                                        Act.NEW_CREDENTIALS)
                                .map(Act::word))
                .toList();
    }

    boolean ownsCluster() {
        return existing.isEmpty();
    }

    /** Our own cluster also has TLS and tokens if a fault that was named is about them. */
    boolean isSecured() {
        return ownsCluster()
                && (tls || only.contains(Act.NEW_CREDENTIALS.word()) || only.contains(Fault.STRANGERS.word()));
    }

    Keyring keyring() {
        return new Keyring(directory.resolve("credentials"), nodeCommand);
    }

    List<Fault> faults() {
        return Stream.of(Fault.values()).filter(fault -> wants(fault.word())).toList();
    }

    /** The acts of successive rounds, to be repeated. */
    List<Act> acts() {
        if (!ownsCluster()) return List.of(Act.OUTSIDE_FAULTS);
        List<Act> acts = new ArrayList<>(List.of(
                Act.ONE_NODE_PAUSED,
                Act.OVERLAPPING,
                Act.SHARD_OUTAGE,
                Act.ALONE,
                Act.OVERLAPPING,
                Act.PROGRAM_OUTAGE,
                Act.ALONE,
                Act.OVERLAPPING,
                Act.ONE_NODE_PAUSED,
                Act.OVERLAPPING,
                Act.MAINTENANCE,
                Act.PROGRAM_HALF_CUT,
                Act.DIRECTORY_OUTAGE,
                Act.DEAD_PROGRAM,
                Act.COORDINATOR_LINK_CUT));
        acts.removeIf(act -> act.lanes() > 0 && act != Act.ONE_NODE_PAUSED ? faults().isEmpty() : !wants(act.word()));
        Act.onRequest().stream().filter(act -> only.contains(act.word())).forEach(acts::add);
        if (!only.isEmpty()) acts.sort(null);
        return only.isEmpty() ? acts : acts.stream().distinct().toList();
    }

    private boolean wants(String word) {
        return only.isEmpty() || only.contains(word);
    }
}
