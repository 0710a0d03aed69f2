package io.driftwood.torture.fault;

import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.load.TicketLoad;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.List;
import java.util.SplittableRandom;

/** Scenarios that bring faults of their own: the life of a ticket, and a restore from backup. */
public record TicketAndRestoreScenarios(
        Testbed testbed, StatusPoller poller, Recorder recorder, ClusterAccess access, SplittableRandom random) {
    private static final long STEADY_MS = TicketLoad.LONGEST_LIFE_MS + 2_000;
    private static final long FAULT_MS = 3_000;
    private static final long LOAD_MS = 5_000;
    private static final long START_LIMIT_S = 120;

    /** Tickets age through every kind of fault that changes a shard's leader, or its leader's clock. */
    public void tickets() {
        try (TicketLoad tickets = new TicketLoad(access, recorder)) {
            steady();
            strike(Fault.KILL, Fault.CLEAN_RESTART, Fault.CLOCK_STEP, Fault.PAUSE, Fault.SPLIT, Fault.KILL_ALL);
            tickets.stopIssuing();
            steady();
        }
    }

    /** Written down only if no shard changed its leader, since that may lose some of a ticket's age. */
    private void steady() {
        List<Long> before = terms();
        Recorder.Entry spell = recorder.begin(LoadNames.WATCH, "steady", "");
        Clock.sleepMs(STEADY_MS);
        if (before.equals(terms())) spell.done(0);
        else
            recorder.begin(LoadNames.WATCH, "skipped", "a-steady-spell")
                    .note("a leader changed by itself, so no ticket was held to the end of its life in it")
                    .done(0);
    }

    private List<Long> terms() {
        return awaitWhole().shards().stream().map(ClusterStatus.Group::term).toList();
    }

    /** As docs/operating/backups.md says. The programs run on through the backup, so calls are under way in it. */
    public void restore() {
        Clock.sleepMs(LOAD_MS);
        whileStopped("backup", testbed::backUp);
        strike(Fault.KILL);
        Clock.sleepMs(LOAD_MS);
        testbed.programs().forEach(ProgramProcess::kill);
        whileStopped("restore", () -> {
            testbed.restore();
            poller.reconnect(access);
        });
        testbed.programs().forEach(ProgramProcess::replace);
        for (ProgramProcess program : testbed.programs()) {
            if (!program.awaitWord(ProgramProcess.STARTED, START_LIMIT_S))
                throw new IllegalStateException(program.name() + " could not start its loads after a restore");
        }
        Clock.sleepMs(LOAD_MS);
        strike(Fault.KILL);
    }

    private void whileStopped(String what, Runnable work) {
        awaitWhole();
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, "stop-all", "for a " + what);
        testbed.nodes().forEach(NodeProcess::askToStop);
        testbed.nodes().forEach(NodeProcess::stop);
        Recorder.Entry entry = recorder.begin(LoadNames.WATCH, what, "");
        work.run();
        entry.done(0);
        testbed.nodes().forEach(NodeProcess::start);
        awaitWhole();
        fault.done(0);
    }

    /** Each in turn, while cycles are hurried. */
    private void strike(Fault... faults) {
        for (Fault fault : faults) {
            var obstacle = fault.obstacle(testbed);
            obstacle.ifPresent(why -> recorder.begin(LoadNames.WATCH, "skipped", fault.word())
                    .note(why)
                    .done(0));
            if (obstacle.isPresent()) continue;
            new Nemesis(testbed, poller, access, testbed.programs(), List.of(fault), random.nextLong())
                    .run(recorder, 1, FAULT_MS);
            awaitWhole();
        }
    }

    private ClusterStatus awaitWhole() {
        return new MaintenanceScenario(testbed, poller, recorder)
                .await("the cluster was not whole", StatusPoller::isWhole);
    }
}
