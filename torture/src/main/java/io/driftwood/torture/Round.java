package io.driftwood.torture;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.torture.check.LeaseCheck;
import io.driftwood.torture.check.Promise;
import io.driftwood.torture.fault.BackupScenario;
import io.driftwood.torture.fault.ChurnScenario;
import io.driftwood.torture.fault.ClusterRepair;
import io.driftwood.torture.fault.CoordinatorLinkCut;
import io.driftwood.torture.fault.CostlyAttacks;
import io.driftwood.torture.fault.CredentialRotation;
import io.driftwood.torture.fault.DeadProgramScenario;
import io.driftwood.torture.fault.LoadScenarios;
import io.driftwood.torture.fault.MaintenanceScenario;
import io.driftwood.torture.fault.MeasuredScenarios;
import io.driftwood.torture.fault.MidCommitScenario;
import io.driftwood.torture.fault.OverloadScenario;
import io.driftwood.torture.fault.ProgramLinkCut;
import io.driftwood.torture.fault.TicketAndRestoreScenarios;
import io.driftwood.torture.load.Assignment;
import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.FixtureManager;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.ControlSampler;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Set up, load and break, heal, audit, count. A round has objects and a record of its own, which is what keeps a long run
 * in bounded memory and disk. The nodes, the programs' processes and the long-lived rings carry over.
 */
final class Round {
    private static final int ORDERS = 5_000;
    private static final int FIRST_WARM_UP_MS = 8_000;
    private static final int WARM_UP_MS = 2_000;

    private final RunContext context;
    private final int number;
    private final Scenario scenario;
    private final Path directory;
    private final Recorder recorder;
    private final FixtureManager fixtureManager;
    private final StatusPoller poller;
    private final String root;
    private final long patienceMs;

    Round(RunContext context, int number, Scenario scenario, Path directory, Recorder recorder) {
        this.context = context;
        this.number = number;
        this.scenario = scenario;
        this.directory = directory;
        this.recorder = recorder;
        fixtureManager = new FixtureManager(context.access(), recorder);
        poller = context.poller();
        root = context.name() + "/round-" + number + "/props";
        patienceMs = context.options().ownsCluster() ? 60_000 : 240_000;
    }

    /** Whatever goes wrong is left in the record. False if the cluster is in no state for another round. */
    boolean play(long faultsMs) {
        Recorder.Entry outside = recorder.begin(LoadNames.FAULT, Scenario.OUTSIDE_FAULTS.word(), "");
        if (!scenario.hasCalmSpell())
            recorder.begin(LoadNames.WATCH, "untimed", "").done(0);
        if (context.options().busyMachine())
            recorder.begin(LoadNames.WATCH, "busy-machine", "").done(0);
        try (ControlSampler _ = new ControlSampler(recorder, directory.resolve("control"))) {
            if (number == 1) fixtureManager.createLongLivedRings(longLivedRoot());
            if (number == 1 && !context.sharedRoot().isEmpty()) fixtureManager.setUpShared(context.sharedRoot());
            fixtureManager.setUp(
                    root, (int) Math.max(500, ORDERS * context.options().intensity()));
            if (!loadAndBreak(faultsMs)) return false;
            BooleanSupplier ticketsEnded = outliveTickets();
            // The audit empties the channels, and a message that a killed program had leased is back only when that has
            // expired.
            if (context.options().ownsCluster() || isAlone()) poller.await(Round::hasNoPrograms, patienceMs);
            fixtureManager.audit(root, longLivedRoot());
            boolean countable = canCount(ticketsEnded);
            if (countable) count();
            fixtureManager.removeRoots(context.name() + "/round-");
            if (countable) count();
            return true;
        } catch (RuntimeException e) {
            e.printStackTrace();
            broken(Promise.RECOVERY, "the round could not be finished: " + e.getMessage());
            return false;
        } finally {
            if (scenario == Scenario.OUTSIDE_FAULTS) outside.done(0);
            for (NodeProcess node : context.testbed().nodes())
                node.death().ifPresent(how -> broken(Promise.RECOVERY, how));
        }
    }

    private String longLivedRoot() {
        return context.name() + "/heirloom";
    }

    private boolean loadAndBreak(long faultsMs) {
        boolean outage = scenario == Scenario.SHARD_OUTAGE || scenario == Scenario.PROGRAM_OUTAGE;
        long live = outage
                ? total(fixtureManager.census())
                        + FixtureManager.heldByProbe(poller.last().shards().size())
                : 0;
        List<NodeProcess> nodes = context.testbed().nodes();
        List<ProgramProcess> programs = context.testbed().programs();
        programs.forEach(program -> program.assign(assignment(!context.workers().contains(program))));
        try {
            for (ProgramProcess program : programs) {
                if (!program.awaitWord(ProgramProcess.STARTED, patienceMs / 1000))
                    throw new IllegalStateException(program.name() + " could not start its loads");
            }
            perform(faultsMs, live);
            return !context.options().ownsCluster() || awaitRepair(nodes);
        } finally {
            programs.forEach(program -> program.tell(ProgramProcess.STOP));
            for (ProgramProcess program : programs) {
                if (!program.awaitWord(ProgramProcess.STOPPED, 120))
                    broken(Promise.REFUSAL, program.name() + " hung or died; see its log");
            }
        }
    }

    private boolean awaitRepair(List<NodeProcess> before) {
        return ClusterRepair.await(
                context.testbed(), poller, recorder, !context.testbed().nodes().containsAll(before));
    }

    private void perform(long faultsMs, long live) {
        if (scenario == Scenario.OUTSIDE_FAULTS) {
            Clock.sleepMs(faultsMs);
            return;
        }
        MeasuredScenarios measured = new MeasuredScenarios(context.testbed(), poller, recorder, context.random());
        Clock.sleepMs(number == 1 ? FIRST_WARM_UP_MS : WARM_UP_MS);
        if (scenario.hasCalmSpell()) measured.calm();
        if (scenario == Scenario.ONE_NODE_PAUSED) measured.oneNodePaused();
        if (scenario == Scenario.MAINTENANCE) new MaintenanceScenario(context.testbed(), poller, recorder).perform();
        if (scenario == Scenario.PROGRAM_OUTAGE)
            measured.programOutage(context.workers().getFirst(), live);
        if (scenario == Scenario.SHARD_OUTAGE && !measured.shardOutage(live))
            skipped(scenario.word(), "every shard would take the directory's majority with it; use more nodes");
        if (scenario == Scenario.PROGRAM_HALF_CUT)
            new ProgramLinkCut(context.testbed(), poller, recorder, context.random())
                    .perform(context.workers().getFirst());
        if (scenario == Scenario.DIRECTORY_OUTAGE) measured.directoryOutage();
        if (scenario == Scenario.DEAD_PROGRAM)
            new DeadProgramScenario(poller, recorder, context.access(), context.random())
                    .perform(context.workers().getFirst());
        if (scenario == Scenario.CHURN)
            new ChurnScenario(context.testbed(), poller, recorder, context.access())
                    .perform(context.workers().getFirst());
        if (scenario == Scenario.COORDINATOR_LINK_CUT)
            new CoordinatorLinkCut(context.testbed(), poller, recorder, context.random()).perform();
        if (scenario == Scenario.COORDINATOR_CUT)
            new ProgramLinkCut(context.testbed(), poller, recorder, context.random())
                    .fromCoordinator(context.workers().getFirst());
        if (scenario == Scenario.MID_COMMIT) new MidCommitScenario(recorder, directory).perform(context.workers());
        if (scenario == Scenario.OVERLOAD) new OverloadScenario(poller, recorder, context.access()).perform();
        if (scenario == Scenario.LARGE_HEAP) amongFaults(faultsMs).largeHeap(context.random());
        if (scenario == Scenario.DEPARTURES) amongFaults(faultsMs).departures(root);
        if (scenario == Scenario.COSTLY_ATTACKS)
            new CostlyAttacks(context.testbed(), poller, recorder, context.access(), context.random()).perform();
        if (scenario == Scenario.BACKUPS)
            new BackupScenario(context.testbed(), recorder, context.access(), directory)
                    .perform(root, amongFaults(faultsMs).faults());
        if (scenario == Scenario.TICKETS) ticketsAndRestore().tickets();
        if (scenario == Scenario.RESTORE) ticketsAndRestore().restore();
        if (scenario == Scenario.NEW_CREDENTIALS)
            new CredentialRotation(
                            context.testbed(),
                            poller,
                            recorder,
                            context.options().credentialFiles())
                    .perform();
        if (scenario.lanes() > 0) context.nemesis().run(recorder, scenario.lanes(), faultsMs);
    }

    private LoadScenarios amongFaults(long faultsMs) {
        return new LoadScenarios(poller, recorder, context.access(), () -> {
            BooleanSupplier going = StatusPoller.within(faultsMs);
            List<NodeProcess> before = context.testbed().nodes();
            context.nemesis().run(recorder, 1, faultsMs);
            while (going.getAsBoolean()) Clock.sleepMs(100); // the deck may be empty
            awaitRepair(before);
        });
    }

    private TicketAndRestoreScenarios ticketsAndRestore() {
        return new TicketAndRestoreScenarios(context.testbed(), poller, recorder, context.access(), context.random());
    }

    private long leaseMs() {
        if (scenario == Scenario.DEAD_PROGRAM || scenario == Scenario.CHURN) return ClusterAccess.DEFAULT_LEASE;
        return scenario == Scenario.PROGRAM_OUTAGE ? FixtureManager.LONG_LEASE_MS : LeaseCheck.LEASE_MS;
    }

    private String assignment(boolean probeOnly) {
        Assignment assignment = new Assignment(
                context.access(),
                leaseMs(),
                context.name(),
                root,
                directory.toString(),
                context.sharedRoot(),
                (context.sharedRoot().isEmpty() ? directory : directory.resolveSibling("shared")).toString(),
                recorder.clock().offsetUs(),
                probeOnly,
                context.options().intensity());
        try {
            return new ObjectMapper().writeValueAsString(assignment);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(e);
        }
    }

    /**
     * Starts a wait that ends in true once every ticket must have lapsed. A shard's clock loses time when it changes
     * leader, so that takes a ticket's whole life under one set of leaders.
     */
    private BooleanSupplier outliveTickets() {
        List<Long> terms = terms();
        BooleanSupplier living = StatusPoller.within(FixtureManager.ticketLifeMs() + 1_000);
        return () -> {
            while (living.getAsBoolean()) Clock.sleepMs(100);
            return !terms.isEmpty() && terms.equals(terms());
        };
    }

    private List<Long> terms() {
        return poller.await(StatusPoller::isWhole, 2_000).stream()
                .flatMap(status -> status.shards().stream())
                .map(ClusterStatus.Group::term)
                .toList();
    }

    private boolean canCount(BooleanSupplier ticketsEnded) {
        if (!context.options().ownsCluster() && !isAlone()) {
            skipped("exact-counts", "other programs, or their objects, are on the cluster");
            return false;
        }
        boolean steady = ticketsEnded.getAsBoolean();
        for (int tries = 0; !steady && tries < 4; tries++)
            steady = outliveTickets().getAsBoolean();
        if (steady) return true;
        if (context.options().ownsCluster())
            broken(Promise.RECOVERY, "with no faults and no load, leaders kept changing");
        else skipped("exact-counts-of-round-" + number, "the faults left no pause in which to count");
        return false;
    }

    /** What a killed program held is not garbage until it has expired, so the count waits for that. */
    private void count() {
        Map<Integer, Long> reachable = fixtureManager.census();
        if (poller.await(Round::hasNoPrograms, patienceMs).isPresent()) {
            new ObjectCountAudit(poller, recorder, patienceMs).check(reachable);
            return;
        }
        broken(
                Promise.LEASES,
                "programs that are gone are still listed: " + poller.last().programs());
    }

    private boolean isAlone() {
        return context.sharedRoot().isEmpty()
                && fixtureManager.roots().stream()
                        .allMatch(name -> name.startsWith(context.name()) || !name.startsWith("torture"))
                && poller.await(Round::hasNoPrograms, LeaseCheck.LEASE_MS).isPresent();
    }

    private static boolean hasNoPrograms(ClusterStatus status) {
        return status.programs().isEmpty();
    }

    private static long total(Map<Integer, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    private void skipped(String what, String why) {
        recorder.begin(LoadNames.WATCH, "skipped", what).note(why).done(0);
    }

    private void broken(Promise promise, String what) {
        recorder.begin(LoadNames.WATCH, "broken", promise.name()).note(what).done(0);
    }
}
