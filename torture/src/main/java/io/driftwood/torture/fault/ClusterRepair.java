package io.driftwood.torture.fault;

import io.driftwood.client.DriftwoodException;
import io.driftwood.torture.check.Promise;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Waits for the cluster to repair itself after the faults, and does what an operator would, only where one must. */
public final class ClusterRepair {
    /** How long a silent node is given before its members are replaced. A 10 s pause should not set that off. */
    public static final int GRACE_S = 12;

    private static final long OPERATOR_AFTER_MS = 30_000;
    private static final int RECOVER_ROUNDS = 4;
    private static final long LIMIT_MS = 120_000;
    private static final long FAULTS_LIMIT_MS = 300_000;

    private static final Pattern ASKS_FOR_OPERATOR =
            Pattern.compile("^(?:Shard (\\d+)|The directory) on node \\d+: nodes \\[([\\d, ]+)] have no whole copy");

    private ClusterRepair() {}

    /** False, with a violation in the record, if it does not become whole. */
    public static boolean await(Testbed testbed, StatusPoller poller, Recorder recorder, boolean nodeWasLost) {
        Recorder.Entry entry = recorder.begin(LoadNames.WATCH, "recovery", "");
        BooleanSupplier unaided = StatusPoller.within(OPERATOR_AFTER_MS);
        BooleanSupplier patient = StatusPoller.within(OPERATOR_AFTER_MS);
        for (BooleanSupplier going = StatusPoller.within(LIMIT_MS); going.getAsBoolean(); ) {
            testbed.nodes().forEach(node -> reviveIfDead(node, recorder));
            undrain(testbed, poller, recorder);
            Optional<ClusterStatus> whole = poller.await(status -> isRepaired(testbed, status), 2_000);
            if (whole.isPresent()) {
                for (ClusterStatus.Node node : whole.get().nodes()) {
                    if (!StatusPoller.isFresh(node))
                        command(poller, recorder, AdminCommand.FORGET, Integer.toString(node.id()));
                }
                testbed.nodes().forEach(node -> node.disk().madeGood());
                entry.done(0);
                return true;
            }
            if (!unaided.getAsBoolean()) forceWhatAsks(testbed, poller, recorder);
            if (nodeWasLost && !patient.getAsBoolean()) {
                recoverWithoutGone(testbed, poller, recorder);
                patient = StatusPoller.within(OPERATOR_AFTER_MS);
            }
        }
        String problems =
                poller.ask().map(status -> status.problems().toString()).orElse("there is no coordinator");
        broken(recorder, "the cluster was not whole " + LIMIT_MS / 1000 + " s after the last fault: " + problems);
        return false;
    }

    /**
     * Waits for the last faults to end. An attack begins only once the cluster has served it, and that may take an operator.
     *
     * @param before the nodes that there were before the faults
     * @param isCalm whether no fault is left that could make a sound member seem silent
     */
    static void awaitEnd(
            Future<?> faults,
            Testbed testbed,
            List<NodeProcess> before,
            BooleanSupplier isCalm,
            StatusPoller poller,
            Recorder recorder) {
        BooleanSupplier patient = StatusPoller.within(OPERATOR_AFTER_MS);
        for (BooleanSupplier going = StatusPoller.within(FAULTS_LIMIT_MS); !faults.isDone(); Clock.sleepMs(100)) {
            if (!going.getAsBoolean())
                throw new IllegalStateException("a fault was still waiting for the cluster after five minutes");
            if (isCalm.getAsBoolean()) {
                if (patient.getAsBoolean()) continue;
                forceWhatAsks(testbed, poller, recorder);
                if (!testbed.nodes().containsAll(before)) recoverWithoutGone(testbed, poller, recorder);
            }
            patient = StatusPoller.within(OPERATOR_AFTER_MS);
        }
    }

    /** A drain that was to be taken back may have found no coordinator to tell. */
    private static void undrain(Testbed testbed, StatusPoller poller, Recorder recorder) {
        for (ClusterStatus.Node node : poller.last().nodes()) {
            boolean isDraining =
                    node.state() == ClusterStatus.NodeState.DRAINING || node.state() == ClusterStatus.NodeState.DRAINED;
            if (isDraining
                    && testbed.nodes().stream().anyMatch(kept -> kept.address().equals(node.address())))
                command(poller, recorder, AdminCommand.UNDRAIN, node.address());
        }
    }

    static boolean isRepaired(Testbed testbed, StatusPoller poller) {
        return isRepairedWithin(testbed, poller, 200);
    }

    static boolean isRepairedWithin(Testbed testbed, StatusPoller poller, int limitMs) {
        return poller.await(status -> isRepaired(testbed, status), limitMs).isPresent();
    }

    private static boolean isRepaired(Testbed testbed, ClusterStatus status) {
        return StatusPoller.isWhole(status) && hearsAll(testbed, status);
    }

    private static boolean hearsAll(Testbed testbed, ClusterStatus status) {
        List<String> up = status.nodes().stream()
                .filter(StatusPoller::isFresh)
                .map(ClusterStatus.Node::address)
                .sorted()
                .toList();
        return up.equals(
                testbed.nodes().stream().map(NodeProcess::address).sorted().toList());
    }

    static void reviveIfDead(NodeProcess node, Recorder recorder) {
        node.death().ifPresent(how -> {
            broken(recorder, how);
            node.kill();
            node.start();
        });
    }

    /**
     * One member gone for good, and another restarted before it was replaced, leaves a group waiting for an operator (R4).
     * Every confirmed write is still on a surviving disk, so the cluster must prove that, and the checks are not relaxed.
     */
    private static void recoverWithoutGone(Testbed testbed, StatusPoller poller, Recorder recorder) {
        String gone = poller.askAnyNode().stream()
                .flatMap(status -> status.nodes().stream())
                .filter(node -> testbed.nodes().stream()
                        .noneMatch(kept -> kept.address().equals(node.address())))
                .map(node -> Integer.toString(node.id()))
                .collect(Collectors.joining(","));
        if (gone.isEmpty()) return;
        // The command repeats its request in the same way, since a member that restarts forgets what it was told.
        for (int round = 0; round < RECOVER_ROUNDS; round++) {
            command(poller, recorder, AdminCommand.RECOVER, "gone " + gone + " force");
            Clock.sleepMs(1500);
        }
    }

    /**
     * A full-restart recovery in which a member has no whole copy waits for an operator too (R4). This does as the status
     * says, once every node is up, but only if a fault did spoil the disk of a node that it names. Only one disk was
     * lost, so again the checks are not relaxed.
     */
    private static void forceWhatAsks(Testbed testbed, StatusPoller poller, Recorder recorder) {
        poller.askAnyNode().filter(status -> hearsAll(testbed, status)).stream()
                .flatMap(status -> status.problems().stream()
                        .map(ASKS_FOR_OPERATOR::matcher)
                        .filter(Matcher::find)
                        .filter(asking -> isAnySpoilt(testbed, status, asking.group(2))))
                .map(asking -> Objects.requireNonNullElse(asking.group(1), "0"))
                .distinct()
                .forEach(group -> command(poller, recorder, AdminCommand.RECOVER, group + " force"));
    }

    private static boolean isAnySpoilt(Testbed testbed, ClusterStatus status, String ids) {
        List<String> named = List.of(ids.split(", ", -1));
        List<String> addresses = status.nodes().stream()
                .filter(node -> named.contains(Integer.toString(node.id())))
                .map(ClusterStatus.Node::address)
                .toList();
        return testbed.nodes().stream().anyMatch(node -> node.disk().isSpoilt() && addresses.contains(node.address()));
    }

    static void command(StatusPoller poller, Recorder recorder, AdminCommand command, String arguments) {
        Recorder.Entry entry = recorder.begin(LoadNames.WATCH, command.word(), arguments);
        try {
            entry.note(new String(poller.operator().ask(command, arguments), StandardCharsets.UTF_8)
                            .replaceAll("\\P{Print}+", " "))
                    .done(1);
        } catch (DriftwoodException e) {
            entry.note(e.toString()).done(0);
        }
    }

    private static void broken(Recorder recorder, String what) {
        recorder.begin(LoadNames.WATCH, "broken", Promise.RECOVERY.name())
                .note(what)
                .done(0);
    }
}
