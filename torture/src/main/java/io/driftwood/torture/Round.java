package io.driftwood.torture;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.torture.check.LeaseCheck;
import io.driftwood.torture.check.Promise;
import io.driftwood.torture.fault.CoordinatorLinkCut;
import io.driftwood.torture.fault.DeadProgram;
import io.driftwood.torture.fault.HalfCut;
import io.driftwood.torture.fault.Maintenance;
import io.driftwood.torture.fault.Recovery;
import io.driftwood.torture.fault.Rekeying;
import io.driftwood.torture.fault.Scenes;
import io.driftwood.torture.fault.Trials;
import io.driftwood.torture.load.Access;
import io.driftwood.torture.load.Assignment;
import io.driftwood.torture.load.Stagehand;
import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.Control;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.Loads;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Set up, load and break, heal, audit, count. A round has objects and a record of its own, which is what keeps a long run
 * in bounded memory and disk. The nodes, the programs' processes and the heirloom carry over.
 */
final class Round {
    private static final int ORDERS = 5_000;
    private static final int FIRST_WARM_UP_MS = 8_000;
    private static final int WARM_UP_MS = 2_000;

    private final Rig rig;
    private final int number;
    private final Act act;
    private final Path directory;
    private final Recorder recorder;
    private final Stagehand stagehand;
    private final Watcher watcher;
    private final String root;
    private final long patienceMs;

    Round(Rig rig, int number, Act act, Path directory, Recorder recorder) {
        this.rig = rig;
        this.number = number;
        this.act = act;
        this.directory = directory;
        this.recorder = recorder;
        stagehand = new Stagehand(rig.access(), recorder);
        watcher = rig.watcher();
        root = rig.name() + "/round-" + number + "/props";
        patienceMs = rig.plan().ownsCluster() ? 60_000 : 240_000;
    }

    /** Whatever goes wrong is left in the record. False if the cluster is in no state for another round. */
    boolean play(long faultsMs) {
        Recorder.Entry outside = recorder.begin(Loads.FAULT, Act.OUTSIDE_FAULTS.word(), "");
        if (!act.hasCalmSpell()) recorder.begin(Loads.WATCH, "untimed", "").done(0);
        if (rig.plan().busyMachine())
            recorder.begin(Loads.WATCH, "busy-machine", "").done(0);
        try (Control _ = new Control(recorder, directory.resolve("control"))) {
            if (number == 1) stagehand.plantHeirloom(heirloom());
            if (number == 1 && !rig.sharedRoot().isEmpty()) stagehand.setUpShared(rig.sharedRoot());
            stagehand.setUp(root, (int) Math.max(500, ORDERS * rig.plan().intensity()));
            if (!loadAndBreak(faultsMs)) return false;
            BooleanSupplier ticketsEnded = outliveTickets();
            stagehand.audit(root, heirloom());
            boolean countable = canCount(ticketsEnded);
            if (countable) count();
            stagehand.removeRoots(rig.name() + "/round-");
            if (countable) count();
            return true;
        } catch (RuntimeException e) {
            e.printStackTrace();
            broken(Promise.RECOVERY, "the round could not be finished: " + e.getMessage());
            return false;
        } finally {
            if (act == Act.OUTSIDE_FAULTS) outside.done(0);
            for (NodeProcess node : rig.lab().nodes()) node.death().ifPresent(how -> broken(Promise.RECOVERY, how));
        }
    }

    private String heirloom() {
        return rig.name() + "/heirloom";
    }

    private boolean loadAndBreak(long faultsMs) {
        boolean outage = act == Act.SHARD_OUTAGE || act == Act.PROGRAM_OUTAGE;
        long live = outage
                ? total(stagehand.census())
                        + Stagehand.heldByProbe(watcher.last().shards().size())
                : 0;
        List<NodeProcess> nodes = rig.lab().nodes();
        List<ProgramProcess> programs = rig.lab().programs();
        programs.forEach(program -> program.assign(assignment(!rig.workers().contains(program))));
        try {
            for (ProgramProcess program : programs) {
                if (!program.awaitWord(ProgramProcess.STARTED, patienceMs / 1000))
                    throw new IllegalStateException(program.name() + " could not start its loads");
            }
            perform(faultsMs, live);
            if (!rig.plan().ownsCluster()) return true;
            return Recovery.await(
                    rig.lab(), watcher, recorder, !rig.lab().nodes().containsAll(nodes));
        } finally {
            programs.forEach(program -> program.tell(ProgramProcess.STOP));
            for (ProgramProcess program : programs) {
                if (!program.awaitWord(ProgramProcess.STOPPED, 120))
                    broken(Promise.REFUSAL, program.name() + " hung or died; see its log");
            }
        }
    }

    private void perform(long faultsMs, long live) {
        if (act == Act.OUTSIDE_FAULTS) {
            Clock.sleepMs(faultsMs);
            return;
        }
        Scenes scenes = new Scenes(rig.lab(), watcher, recorder, rig.random());
        Clock.sleepMs(number == 1 ? FIRST_WARM_UP_MS : WARM_UP_MS);
        if (act.hasCalmSpell()) scenes.calm();
        if (act == Act.ONE_NODE_PAUSED) scenes.oneNodePaused();
        if (act == Act.MAINTENANCE) new Maintenance(rig.lab(), watcher, recorder).perform();
        if (act == Act.PROGRAM_OUTAGE) scenes.programOutage(rig.workers().getFirst(), live);
        if (act == Act.SHARD_OUTAGE && !scenes.shardOutage(live))
            skipped(act.word(), "every shard would take the directory's majority with it; use more nodes");
        if (act == Act.PROGRAM_HALF_CUT)
            new HalfCut(rig.lab(), watcher, recorder, rig.random())
                    .perform(rig.workers().getFirst());
        if (act == Act.DIRECTORY_OUTAGE) scenes.directoryOutage();
        if (act == Act.DEAD_PROGRAM)
            new DeadProgram(watcher, recorder, rig.access(), rig.random())
                    .perform(rig.workers().getFirst());
        if (act == Act.COORDINATOR_LINK_CUT)
            new CoordinatorLinkCut(rig.lab(), watcher, recorder, rig.random()).perform();
        if (act == Act.COORDINATOR_CUT)
            new HalfCut(rig.lab(), watcher, recorder, rig.random())
                    .fromCoordinator(rig.workers().getFirst());
        if (act == Act.TICKETS) trials().tickets();
        if (act == Act.RESTORE) trials().restore();
        if (act == Act.NEW_CREDENTIALS)
            new Rekeying(rig.lab(), watcher, recorder, rig.plan().keyring()).perform();
        if (act.lanes() > 0) rig.nemesis().run(recorder, act.lanes(), faultsMs);
    }

    private Trials trials() {
        return new Trials(rig.lab(), watcher, recorder, rig.access(), rig.random());
    }

    private long leaseMs() {
        if (act == Act.DEAD_PROGRAM) return Access.DEFAULT_LEASE;
        return act == Act.PROGRAM_OUTAGE ? Stagehand.LONG_LEASE_MS : LeaseCheck.LEASE_MS;
    }

    private String assignment(boolean probeOnly) {
        Assignment assignment = new Assignment(
                rig.access(),
                leaseMs(),
                rig.name(),
                root,
                directory.toString(),
                rig.sharedRoot(),
                (rig.sharedRoot().isEmpty() ? directory : directory.resolveSibling("shared")).toString(),
                recorder.clock().offsetUs(),
                probeOnly,
                rig.plan().intensity());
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
        BooleanSupplier living = Watcher.within(Stagehand.ticketLifeMs() + 1_000);
        return () -> {
            while (living.getAsBoolean()) Clock.sleepMs(100);
            return !terms.isEmpty() && terms.equals(terms());
        };
    }

    private List<Long> terms() {
        return watcher.await(Watcher::isWhole, 2_000).stream()
                .flatMap(status -> status.shards().stream())
                .map(ClusterStatus.Group::term)
                .toList();
    }

    private boolean canCount(BooleanSupplier ticketsEnded) {
        if (!rig.plan().ownsCluster() && !isAlone()) {
            skipped("exact-counts", "other programs, or their objects, are on the cluster");
            return false;
        }
        boolean steady = ticketsEnded.getAsBoolean();
        for (int tries = 0; !steady && tries < 4; tries++)
            steady = outliveTickets().getAsBoolean();
        if (steady) return true;
        if (rig.plan().ownsCluster()) broken(Promise.RECOVERY, "with no faults and no load, leaders kept changing");
        else skipped("exact-counts-of-round-" + number, "the faults left no pause in which to count");
        return false;
    }

    /** What a killed program held is not garbage until it has expired, so the count waits for that. */
    private void count() {
        Map<Integer, Long> reachable = stagehand.census();
        if (watcher.await(Round::hasNoPrograms, patienceMs).isPresent()) {
            new Counts(watcher, recorder, patienceMs).check(reachable);
            return;
        }
        broken(
                Promise.LEASES,
                "programs that are gone are still listed: " + watcher.last().programs());
    }

    private boolean isAlone() {
        return rig.sharedRoot().isEmpty()
                && stagehand.roots().stream()
                        .allMatch(name -> name.startsWith(rig.name()) || !name.startsWith("torture"))
                && watcher.await(Round::hasNoPrograms, LeaseCheck.LEASE_MS).isPresent();
    }

    private static boolean hasNoPrograms(ClusterStatus status) {
        return status.programs().isEmpty();
    }

    private static long total(Map<Integer, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    private void skipped(String what, String why) {
        recorder.begin(Loads.WATCH, "skipped", what).note(why).done(0);
    }

    private void broken(Promise promise, String what) {
        recorder.begin(Loads.WATCH, "broken", promise.name()).note(what).done(0);
    }
}
