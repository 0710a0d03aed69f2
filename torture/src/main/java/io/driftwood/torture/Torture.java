package io.driftwood.torture;

import io.driftwood.torture.check.Violation;
import io.driftwood.torture.fault.Fault;
import io.driftwood.torture.fault.Nemesis;
import io.driftwood.torture.fault.Recovery;
import io.driftwood.torture.load.Access;
import io.driftwood.torture.load.Program;
import io.driftwood.torture.load.Stagehand;
import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.Keyring;
import io.driftwood.torture.machine.Lab;
import io.driftwood.torture.machine.Os;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.FaultLog;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A whole run: rounds, each checked as it ends, until the time is up or a promise is broken. */
public final class Torture {
    private static final long MOST_FAULTS_MS = 60_000;
    private static final long LEAST_FAULTS_MS = 15_000;

    /** About what a round takes besides its faults. */
    private static final long OVERHEAD_MS = 35_000;

    private static final long START_LIMIT_MS = 120_000;
    private static final int MAX_FAILED_ROUNDS = 10;

    private final Plan plan;
    private final Account account;
    private final Summary summary = new Summary(0);
    private final Clock clock = Clock.anchoredNow();

    private Torture(Plan plan, PrintStream out) {
        this.plan = plan;
        account = new Account(out, Os.makeDirectory(plan.directory()).resolve("account.txt"));
    }

    public static Summary run(Plan plan, PrintStream out) {
        if (!Files.exists(Path.of("/proc/net/tcp"))) throw new IllegalArgumentException("torture needs Linux");
        if (Files.exists(plan.directory().resolve("account.txt")))
            throw new IllegalArgumentException(plan.directory() + " holds an earlier run");
        List<String> nodeCommand = new ArrayList<>(plan.nodeCommand());
        nodeCommand.addAll(List.of("--memory", "512m", "--grace", Recovery.GRACE_S + "s"));
        Torture torture = new Torture(plan, out);
        if (plan.isSecured()) {
            plan.keyring().make();
            nodeCommand.addAll(List.of("--credentials", plan.keyring().of(Keyring.NODE)));
        }
        try (Lab lab = new Lab(plan.directory(), nodeCommand, plan.mayMount())) {
            Runtime.getRuntime().addShutdownHook(new Thread(lab::close));
            torture.run(lab);
        }
        torture.account.conclude(torture.summary);
        torture.summary.write(plan.directory().resolve("summary.json"));
        return torture.summary;
    }

    /** Checks records that are on disk already, as one, beside the logs of faults that were made from outside. */
    public static Summary check(List<Path> records, List<Path> faultLogs, long clockErrorUs, PrintStream out) {
        Summary summary = new Summary(clockErrorUs);
        for (Path record : records) {
            if (!Files.isDirectory(record)) throw new IllegalArgumentException(record + " is not a directory");
        }
        History history = History.read(records);
        if (history.calls().isEmpty()) throw new IllegalArgumentException("there is no record in " + records);
        for (Path log : faultLogs) history = history.with(FaultLog.read(log));
        Account account = new Account(out, records.getFirst().resolve("account.txt"));
        account.tell(history, summary.check(history));
        account.conclude(summary);
        return summary;
    }

    private void run(Lab lab) {
        account.say("Torture with seed " + plan.seed() + ", in " + plan.directory());
        if (plan.ownsCluster())
            IntStream.range(0, plan.nodes()).forEach(_ -> lab.addNode().start());
        String name = "torture-" + Long.toString(new SplittableRandom().nextLong(1L << 30), 36);
        List<ProgramProcess> workers = IntStream.rangeClosed(1, plan.programs())
                .mapToObj(number -> lab.addProgram("program" + number, Program.class))
                .toList();
        lab.addProgram("probe", Program.class);
        Access access = access(lab);
        try (Watcher watcher = access.watch()) {
            watcher.checkAdmitted();
            ClusterStatus first = watcher.await(this::canBegin, START_LIMIT_MS).orElseThrow(this::noCluster);
            SplittableRandom random = new SplittableRandom(plan.seed());
            Nemesis nemesis = new Nemesis(lab, watcher, access, workers, possibleFaults(lab), random.nextLong());
            Rig rig = new Rig(plan, name, lab, access, watcher, workers, nemesis, random);
            long startUs = clock.nowUs();
            summary.put("seed", plan.seed());
            summary.put("nodes", first.nodes().size());
            summary.put("rounds", playRounds(rig, startUs + (long) (plan.minutes() * 60 * Clock.SECOND_US)));
            summary.put("minutes", Math.round((clock.nowUs() - startUs) / 6e6) / 10.0);
            summary.put("cycles", watcher.last().fullCycles() - first.fullCycles());
            summary.put("partial_cycles", watcher.last().partialCycles() - first.partialCycles());
            summary.put("faults_by_aim", nemesis.faultsByAim());
            finish(rig);
        }
    }

    private Access access(Lab lab) {
        if (plan.isSecured()) return Access.with(lab.seeds(), plan.keyring());
        return new Access(plan.ownsCluster() ? lab.seeds() : plan.existing(), plan.credentials(), plan.credentials());
    }

    private boolean canBegin(ClusterStatus status) {
        if (!plan.ownsCluster()) return status.ready();
        return Watcher.isWhole(status)
                && status.nodes().size() == plan.nodes()
                && status.shards().size() >= plan.nodes();
    }

    private IllegalStateException noCluster() {
        return new IllegalStateException("the cluster was not serving after two minutes; see " + plan.directory());
    }

    private List<Fault> possibleFaults(Lab lab) {
        if (!plan.ownsCluster()) return List.of();
        for (Fault fault : plan.faults()) {
            fault.obstacle(lab).ifPresent(why -> {
                summary.skip(fault.word(), why);
                account.say("SKIPPED: " + fault.word() + ", because " + why);
            });
        }
        return plan.faults().stream()
                .filter(fault -> fault.obstacle(lab).isEmpty())
                .toList();
    }

    private int playRounds(Rig rig, long endUs) {
        List<Act> acts = plan.acts();
        int failed = 0;
        for (int number = 1; ; number++) {
            Act act = acts.get((number - 1) % acts.size());
            Path directory = plan.directory().resolve("round-" + number);
            long leftMs = (endUs - clock.nowUs()) / 1000;
            long mostMs = act == Act.ONE_NODE_PAUSED ? MOST_FAULTS_MS / 2 : MOST_FAULTS_MS;
            account.say("Round " + number + ": " + act.word());
            boolean usable;
            try (Recorder recorder = new Recorder(directory, "torture", clock)) {
                usable = new Round(rig, number, act, directory, recorder)
                        .play(Math.clamp(leftMs - OVERHEAD_MS, LEAST_FAULTS_MS, mostMs));
            }
            boolean passed = checkRound(directory);
            // The checker's garbage must not cost the switchboard a pause while waits are being measured.
            System.gc();
            if (!passed) failed++;
            boolean timeIsUp = clock.nowUs() >= endUs;
            if (!usable || timeIsUp || failed >= (plan.keepGoing() ? MAX_FAILED_ROUNDS : 1)) return number;
            if (passed) Os.delete(directory);
        }
    }

    private boolean checkRound(Path directory) {
        History history = History.read(List.of(directory));
        long before = summary.operations();
        List<Violation> violations = summary.check(history);
        account.tell(history, violations);
        account.say("  " + (summary.operations() - before) + " operations, " + violations.size() + " violations");
        return violations.isEmpty();
    }

    private void finish(Rig rig) {
        if (plan.ownsCluster()) {
            plan.faults().stream()
                    .map(Fault::word)
                    .filter(fault -> !summary.hasHad(fault))
                    .forEach(fault -> summary.skip(fault, "the run was too short"));
            if (summary.violations() > 0) rig.lab().salvage();
        } else if (summary.violations() == 0) {
            try (Recorder recorder = new Recorder(plan.directory(), "clearing-up", clock)) {
                new Stagehand(rig.access(), recorder).removeRoots(rig.name());
            }
        }
    }
}
