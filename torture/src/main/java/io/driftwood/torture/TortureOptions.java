package io.driftwood.torture;

import io.driftwood.torture.fault.Fault;
import io.driftwood.torture.machine.CredentialFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a run is to do.
 *
 * @param minutes no round begins that would end long after this
 * @param nodeCommand starts a node, given its options; its first word is java, and its subcommand is {@code node}
 * @param only the faults and scenarios to use; empty for all
 * @param mayMount whether to try to give each node a file system of its own
 * @param tls whether our own cluster has TLS and tokens
 * @param grouping when our nodes and programs send through relay groups: always, never or measured
 * @param busyMachine whether other work shares the machine, and may hold up a probe unseen
 * @param existing the seeds of a cluster to use as it is, with no faults of ours; empty to start one
 * @param credentials for such a cluster, or empty
 * @param shared names registers that runs on other machines use too, or is empty
 */
public record TortureOptions(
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
        String grouping,
        boolean keepGoing,
        boolean busyMachine,
        List<String> existing,
        String credentials,
        String shared) {

    public TortureOptions {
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
                                        Scenario.ONE_NODE_PAUSED,
                                        Scenario.SHARD_OUTAGE,
                                        Scenario.PROGRAM_OUTAGE,
                                        Scenario.MAINTENANCE,
                                        Scenario.PROGRAM_HALF_CUT,
                                        Scenario.DIRECTORY_OUTAGE,
                                        Scenario.DEAD_PROGRAM,
                                        Scenario.COORDINATOR_LINK_CUT,
                                        Scenario.MID_COMMIT,
                                        Scenario.OVERLOAD,
                                        Scenario.LARGE_HEAP,
                                        Scenario.DEPARTURES,
                                        Scenario.COSTLY_ATTACKS,
                                        Scenario.BACKUPS,
                                        Scenario.CHURN,
                                        Scenario.COORDINATOR_CUT,
                                        Scenario.TICKETS,
                                        Scenario.RESTORE,
                                        Scenario.NEW_CREDENTIALS)
                                .map(Scenario::word))
                .toList();
    }

    boolean ownsCluster() {
        return existing.isEmpty();
    }

    /** Our own cluster also has TLS and tokens if a fault that was named is about them. */
    boolean isSecured() {
        return ownsCluster()
                && (tls || only.contains(Scenario.NEW_CREDENTIALS.word()) || only.contains(Fault.STRANGERS.word()));
    }

    CredentialFiles credentialFiles() {
        return new CredentialFiles(directory.resolve("credentials"), nodeCommand);
    }

    List<Fault> faults() {
        return Stream.of(Fault.values()).filter(fault -> wants(fault.word())).toList();
    }

    /** The scenarios of successive rounds, to be repeated. */
    List<Scenario> scenarios() {
        if (!ownsCluster()) return List.of(Scenario.OUTSIDE_FAULTS);
        List<Scenario> scenarios = new ArrayList<>(List.of(
                Scenario.ONE_NODE_PAUSED,
                Scenario.OVERLAPPING,
                Scenario.MID_COMMIT,
                Scenario.SHARD_OUTAGE,
                Scenario.ALONE,
                Scenario.OVERLAPPING,
                Scenario.PROGRAM_OUTAGE,
                Scenario.ALONE,
                Scenario.OVERLAPPING,
                Scenario.ONE_NODE_PAUSED,
                Scenario.OVERLAPPING,
                Scenario.MAINTENANCE,
                Scenario.PROGRAM_HALF_CUT,
                Scenario.DIRECTORY_OUTAGE,
                Scenario.DEAD_PROGRAM,
                Scenario.COORDINATOR_LINK_CUT,
                Scenario.OVERLOAD,
                Scenario.LARGE_HEAP,
                Scenario.DEPARTURES,
                Scenario.COSTLY_ATTACKS,
                Scenario.BACKUPS));
        scenarios.removeIf(scenario -> scenario.lanes() > 0 && scenario != Scenario.ONE_NODE_PAUSED
                ? faults().isEmpty()
                : !wants(scenario.word()));
        Scenario.onRequest().stream()
                .filter(scenario -> only.contains(scenario.word()))
                .forEach(scenarios::add);
        if (!only.isEmpty()) scenarios.sort(null);
        return only.isEmpty() ? scenarios : scenarios.stream().distinct().toList();
    }

    private boolean wants(String word) {
        return only.isEmpty() || only.contains(word);
    }
}
