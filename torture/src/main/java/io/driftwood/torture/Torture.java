package io.driftwood.torture;

import io.driftwood.client.Founding;
import io.driftwood.client.RefusedException;
import io.driftwood.torture.check.Violation;
import io.driftwood.torture.fault.ClusterRepair;
import io.driftwood.torture.fault.Fault;
import io.driftwood.torture.fault.Nemesis;
import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.FixtureManager;
import io.driftwood.torture.load.LoadProgram;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.CredentialFiles;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Os;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.FaultLog;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A whole run: rounds, each checked as it ends, until the time is up or a promise is broken. */
public final class Torture {
    private static final long MAX_FAULTS_MS = 60_000;
    private static final long MIN_FAULTS_MS = 15_000;

    /** About what a round takes besides its faults. */
    private static final long OVERHEAD_MS = 35_000;

    private static final long START_LIMIT_MS = 120_000;
    private static final int MAX_FAILED_ROUNDS = 10;

    private final TortureOptions options;
    private final RunLog log;
    private final RunSummary summary = new RunSummary(0);
    private final Clock clock = Clock.anchoredNow();

    private Torture(TortureOptions options, PrintStream out) {
        this.options = options;
        log = new RunLog(out, Os.makeDirectory(options.directory()).resolve("account.txt"));
    }

    public static RunSummary run(TortureOptions options, PrintStream out) {
        if (!Files.exists(Path.of("/proc/net/tcp"))) throw new IllegalArgumentException("torture needs Linux");
        if (Files.exists(options.directory().resolve("account.txt")))
            throw new IllegalArgumentException(options.directory() + " holds an earlier run");
        List<String> nodeCommand = new ArrayList<>(options.nodeCommand());
        String grouping = "-Ddriftwood.grouping=" + options.grouping();
        nodeCommand.add(1, grouping);
        // The cap keeps a shard that is meant to be tight, beside a dead program, from taking its neighbours' memory.
        nodeCommand.addAll(List.of("--shard-cap", String.valueOf((512 << 20) / 3)));
        nodeCommand.addAll(List.of("--memory", "512m", "--grace", ClusterRepair.GRACE_S + "s"));
        Torture torture = new Torture(options, out);
        if (options.isSecured()) {
            options.credentialFiles().make();
            nodeCommand.addAll(
                    List.of("--credentials", options.credentialFiles().of(CredentialFiles.NODE)));
        }
        try (Testbed testbed = new Testbed(options.directory(), nodeCommand, List.of(grouping), options.mayMount())) {
            Runtime.getRuntime().addShutdownHook(new Thread(testbed::close));
            torture.run(testbed);
        }
        torture.log.conclude(torture.summary);
        torture.summary.write(options.directory().resolve("summary.json"));
        return torture.summary;
    }

    /** Checks records that are on disk already, as one, beside the logs of faults that were made from outside. */
    public static RunSummary check(List<Path> records, List<Path> faultLogs, long clockErrorUs, PrintStream out) {
        RunSummary summary = new RunSummary(clockErrorUs);
        for (Path record : records) {
            if (!Files.isDirectory(record)) throw new IllegalArgumentException(record + " is not a directory");
        }
        History history = History.read(records);
        if (history.calls().isEmpty()) throw new IllegalArgumentException("there is no record in " + records);
        for (Path log : faultLogs) history = history.with(FaultLog.read(log));
        RunLog log = new RunLog(out, records.getFirst().resolve("account.txt"));
        log.tell(history, summary.check(history));
        log.conclude(summary);
        return summary;
    }

    private void run(Testbed testbed) {
        log.say("Torture with seed " + options.seed() + " and grouping " + options.grouping() + ", in "
                + options.directory());
        if (options.ownsCluster()) testbed.addFirstNodes(options.nodes());
        testbed.nodes().forEach(NodeProcess::start);
        String name = "torture-" + Long.toString(new SplittableRandom().nextLong(1L << 30), 36);
        List<ProgramProcess> workers = IntStream.rangeClosed(1, options.programs())
                .mapToObj(number -> testbed.addProgram("program" + number, LoadProgram.class))
                .toList();
        testbed.addProgram("probe", LoadProgram.class);
        ClusterAccess access = access(testbed);
        try (StatusPoller poller = access.watch()) {
            poller.checkAdmitted();
            if (options.ownsCluster()) found(testbed, poller);
            ClusterStatus first = poller.await(this::canBegin, START_LIMIT_MS).orElseThrow(this::noCluster);
            SplittableRandom random = new SplittableRandom(options.seed());
            Nemesis nemesis = new Nemesis(testbed, poller, access, workers, possibleFaults(testbed), random.nextLong());
            RunContext context = new RunContext(options, name, testbed, access, poller, workers, nemesis, random);
            long startUs = clock.nowUs();
            summary.put("seed", options.seed());
            summary.put("grouping", options.grouping());
            summary.put("nodes", first.nodes().size());
            summary.put("rounds", playRounds(context, startUs + (long) (options.minutes() * 60 * Clock.SECOND_US)));
            summary.put("minutes", Math.round((clock.nowUs() - startUs) / 6e6) / 10.0);
            summary.put("cycles", poller.last().fullCycles() - first.fullCycles());
            summary.put("partial_cycles", poller.last().partialCycles() - first.partialCycles());
            summary.put("faults_by_aim", nemesis.faultsByAim());
            finish(context);
        }
    }

    private void found(Testbed testbed, StatusPoller poller) {
        try {
            new Founding(poller.operator(), testbed.clusterName(), Duration.ofMillis(START_LIMIT_MS), () -> {})
                    .found(testbed.seeds().getFirst());
        } catch (RefusedException e) {
            throw noCluster();
        }
    }

    private ClusterAccess access(Testbed testbed) {
        if (options.isSecured())
            return ClusterAccess.with(testbed.seeds(), testbed.nameFile(), options.credentialFiles());
        return new ClusterAccess(
                options.ownsCluster() ? testbed.seeds() : options.existing(),
                options.ownsCluster() ? testbed.nameFile() : "",
                options.credentials(),
                options.credentials());
    }

    private boolean canBegin(ClusterStatus status) {
        if (!options.ownsCluster()) return status.ready();
        return StatusPoller.isWhole(status)
                && status.nodes().size() == options.nodes()
                && status.shards().size() >= options.nodes();
    }

    private IllegalStateException noCluster() {
        return new IllegalStateException("the cluster was not serving after two minutes; see " + options.directory());
    }

    private List<Fault> possibleFaults(Testbed testbed) {
        if (!options.ownsCluster()) return List.of();
        for (Fault fault : options.faults()) {
            fault.obstacle(testbed).ifPresent(why -> {
                summary.skip(fault.word(), why);
                log.say("SKIPPED: " + fault.word() + ", because " + why);
            });
        }
        return options.faults().stream()
                .filter(fault -> fault.obstacle(testbed).isEmpty())
                .toList();
    }

    private int playRounds(RunContext context, long endUs) {
        List<Scenario> scenarios = options.scenarios();
        int failed = 0;
        for (int number = 1; ; number++) {
            Scenario scenario = scenarios.get((number - 1) % scenarios.size());
            Path directory = options.directory().resolve("round-" + number);
            long leftMs = (endUs - clock.nowUs()) / 1000;
            long maxMs = scenario == Scenario.ONE_NODE_PAUSED ? MAX_FAULTS_MS / 2 : MAX_FAULTS_MS;
            log.say("Round " + number + ": " + scenario.word());
            boolean usable;
            try (Recorder recorder = new Recorder(directory, "torture", clock)) {
                usable = new Round(context, number, scenario, directory, recorder)
                        .play(Math.clamp(leftMs - OVERHEAD_MS, MIN_FAULTS_MS, maxMs));
            }
            boolean passed = checkRound(directory);
            // The checker's garbage must not cost the proxy a pause while waits are being measured.
            System.gc();
            if (!passed) failed++;
            boolean timeIsUp = clock.nowUs() >= endUs;
            if (!usable || timeIsUp || failed >= (options.keepGoing() ? MAX_FAILED_ROUNDS : 1)) return number;
            if (passed) Os.delete(directory);
        }
    }

    private boolean checkRound(Path directory) {
        History history = History.read(List.of(directory));
        long before = summary.operations();
        List<Violation> violations = summary.check(history);
        log.tell(history, violations);
        log.say("  " + (summary.operations() - before) + " operations, " + violations.size() + " violations");
        return violations.isEmpty();
    }

    private void finish(RunContext context) {
        if (options.ownsCluster()) {
            options.faults().stream()
                    .map(Fault::word)
                    .filter(fault -> !summary.hasHad(fault))
                    .forEach(fault -> summary.skip(fault, "the run was too short"));
            if (summary.violations() > 0) context.testbed().salvage();
        } else if (summary.violations() == 0) {
            try (Recorder recorder = new Recorder(options.directory(), "clearing-up", clock)) {
                new FixtureManager(context.access(), recorder).removeRoots(context.name());
            }
        }
    }
}
