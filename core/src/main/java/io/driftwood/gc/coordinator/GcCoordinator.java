package io.driftwood.gc.coordinator;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.platform.Loop;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.message.ReportedMessage;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one cycle after another, and decides who is absent from them. It lasts for one term of the directory. */
public final class GcCoordinator {
    private static final int MAX_OPENING_DOUBLINGS = 4;

    private static final Logger LOG = LoggerFactory.getLogger(GcCoordinator.class);

    private final DirectoryView directory;
    private final Loop loop;
    private final CollectorSettings settings;
    private final ShardStatusTracker tracker;
    private final CyclePacer pacer;
    private final FenceBroadcast fences;
    private final ShardPatience patience;

    private OutageBoundary boundary;
    private @Nullable GcCycle cycle;
    private long latestCycle;
    private long idleSinceNs;
    private long begunAtNs;

    /** Not before this: after a failure, so that a lasting cause does not make cycles spin. */
    private long nextCycleNs;

    private long nextOpeningNs;
    private int openingDoublings;

    /** Shards are being opened, or a cycle's number committed. */
    private boolean isPreparing;

    /** Q5: until the next full cycle has ended, no program counts as absent. */
    private boolean waitsForSilentPrograms;

    private long lastWaitNs;
    private boolean isStopped;

    public GcCoordinator(DirectoryView directory, BroadcastTree tree, Loop loop, CollectorSettings settings) {
        this.directory = directory;
        this.loop = loop;
        this.settings = settings;
        this.tracker = new ShardStatusTracker(directory, tree, loop, settings);
        this.pacer = new CyclePacer(settings);
        this.patience = new ShardPatience(settings.absentNs());
        this.fences = new FenceBroadcast(directory, tracker, loop, settings.resendNs());
        this.idleSinceNs = loop.nanoTime();
        this.nextCycleNs = idleSinceNs;
        this.nextOpeningNs = idleSinceNs;
        this.boundary = directory.inheritedBoundary();
        // Q7: the log vouches for every departure until now.
        if (!boundary.isNone()) directory.forgetDepartures();
        loop.schedule(0, this::start);
    }

    private void start() {
        if (!isStopped && directory.awaitedReports().length > 0) {
            waitsForSilentPrograms = true;
            begunAtNs = loop.nanoTime();
            latestCycle = directory.latestCycle();
            cycle = newCycle(latestCycle);
            cycle.resume();
        }
        tick();
    }

    private void tick() {
        if (isStopped) return;
        int[] open = directory.openShards();
        var latest = tracker.latest(open);
        for (ShardGcStatus status : latest) directory.skipPrograms(status.highestProgram());
        long periodNs = pacer.pollPeriodNs(latest);
        loop.schedule(Math.min(periodNs, settings.resendNs() / 4), this::tick);
        fences.tick(open);
        observeAbsences();
        // Marks and frees are logged too, so a stage that drags on may be waiting for a log that is stuck.
        // Q8: nor would it otherwise be noticed that those which the cycle lacks are back.
        boolean drags = cycle != null && loop.nanoTime() - cycle.stageSinceNs > settings.absentNs();
        tracker.probeLogs(open, drags ? open : new int[0]);
        if (cycle == null) {
            tracker.tick(open, periodNs);
            rest();
            return;
        }
        if (LOG.isDebugEnabled()) LOG.debug("{}", cycle.progress());
        // A program may be stuck on a shard that the cycle itself has nothing to ask just now.
        boolean awaitsPrograms = cycle.stage == GcCycle.Stage.ROOTS;
        tracker.tick(awaitsPrograms ? open : new int[0], Math.max(periodNs, settings.absentNs() / 4));
        if (isStuck(cycle)) {
            cycle.abandon();
            failed("it is stuck on a party that is silent");
        } else if (awaitsPrograms && cycle.hasAnyGivenUp(tracker.latest(cycle.shards))) {
            // G7: such a shard acknowledges no more marks, so the programs' reports would never come.
            cycle.giveUp();
        } else {
            if (waitsForSilentPrograms) cycle.offerToSuccessor();
            cycle.tick();
        }
    }

    /**
     * T5: has every open shard log who has expired so far. It then gives those that have not answered: none, unless it has
     * waited two seconds. They are asked until they do.
     */
    public void fence(Consumer<int[]> then) {
        fences.await(then);
    }

    private boolean isStuck(GcCycle running) {
        // Q5: a partial cycle that waited too would put the full one off for a lease, and no successor would know of
        // the wait (Q6).
        boolean mayWait = waitsForSilentPrograms && running.boundary.isNone();
        // Q8: a partial cycle is not worth a wait once its outage is over. It would only put off the full one.
        boolean isOutdated = isAnyAbsenteeBack();
        return IntStream.of(running.shards).anyMatch(isOutdated ? tracker::isShardAbsent : this::isLeftOut)
                || (!mayWait && IntStream.of(running.waitingForPrograms()).anyMatch(tracker::isProgramSilent));
    }

    private boolean isAnyAbsenteeBack() {
        return !IntStream.of(boundary.absentShards()).allMatch(tracker::isShardAbsent);
    }

    private void observeAbsences() {
        int[] open = directory.openShards();
        long nowNs = loop.nanoTime();
        patience.observe(tracker.absences(open), pacer.hasRoomToWait(tracker.latest(open), nowNs), nowNs);
        pacer.expectWaitsOf(patience.expectedWaitNs());
    }

    /** Q8. One that the boundary lacks stays out, or to wait for it would make all that is young old. */
    private boolean isLeftOut(int shard) {
        long cycleNs = cycle == null ? 0 : loop.nanoTime() - begunAtNs;
        return tracker.isShardAbsent(shard) && (boundary.lacksShard(shard) || !patience.waitsFor(shard, cycleNs));
    }

    private boolean isProgramAbsent(int program) {
        return !waitsForSilentPrograms && tracker.isProgramSilent(program);
    }

    /** Those that cycles go on without, unless they {@link #waitForSilentPrograms}. */
    public IntStream silentPrograms() {
        return IntStream.of(directory.programs().live()).filter(tracker::isProgramSilent);
    }

    public boolean isAnyShardAbsent() {
        return IntStream.of(directory.openShards()).anyMatch(this::isLeftOut);
    }

    /** Q5: whether the next cycle is to be a full one, that waits until each of its programs has reported or expired. */
    public void waitForSilentPrograms(boolean waits) {
        if (waits && !waitsForSilentPrograms) pacer.hurry();
        waitsForSilentPrograms = waits;
    }

    /** It stops waiting by itself, once a full cycle has ended. */
    public boolean waitsForSilentPrograms() {
        return waitsForSilentPrograms;
    }

    /** How much of the last cycle went in such a wait. */
    public long lastWaitNs() {
        return lastWaitNs;
    }

    private void rest() {
        if (isPreparing) return;
        // Q7: until then nobody counts as absent, and a full cycle would make the shards drop the boundary.
        if (latestCycle == 0 && !boundary.isNone() && !tracker.knowsWhoIsSilent()) return;
        // The old garbage has waited long enough, and the next outage may be near.
        if (isAnyAbsenteeBack()) pacer.hurry();
        long nowNs = loop.nanoTime();
        int[] present = IntStream.of(directory.openShards())
                .filter(shard -> !isLeftOut(shard))
                .toArray();
        if (directory.openingShards().length > 0 && nowNs - nextOpeningNs >= 0) openShards();
        else if (present.length > 0 && nowNs - nextCycleNs >= 0 && pacer.isDue(tracker.latest(present), nowNs)) begin();
    }

    /** G7: new shards open between cycles, and learn the fence first, or an expired program could use them. */
    private void openShards() {
        isPreparing = true;
        directory.confirm(() -> {
            int[] opening = directory.openingShards();
            PollRound round = tracker.ask(openCommand(), opening, _ -> {});
            round.repeatIfOlder(0, loop.nanoTime());
            loop.schedule(openingPatienceNs(), () -> commitOpening(opening, round));
        });
    }

    /** Q9. A fence of no programs would not show the shard that it has been opened, but then there is nothing to collect. */
    private GcCommand openCommand() {
        ExpiredPrograms fence = directory.programs();
        boolean givesBoundary = !boundary.isNone()
                && fence.highest() > 0
                && directory.protocol() >= GcCommand.OpenInOutage.SINCE_PROTOCOL;
        return givesBoundary ? new GcCommand.OpenInOutage(fence, boundary) : new GcCommand.Open(fence);
    }

    /** It grows while shards don't answer in time, or on a slow network none would ever open. Cycles get as long in between. */
    private long openingPatienceNs() {
        return (settings.resendNs() / 2) << openingDoublings;
    }

    private void commitOpening(int[] opening, PollRound round) {
        if (isStopped) return;
        int[] silent = round.waitingFor();
        int[] ready = IntStream.of(opening)
                .filter(shard -> Arrays.binarySearch(silent, shard) < 0)
                .toArray();
        openingDoublings = silent.length == 0 ? 0 : Math.min(openingDoublings + 1, MAX_OPENING_DOUBLINGS);
        Runnable resume = () -> {
            isPreparing = false;
            nextOpeningNs = loop.nanoTime() + openingPatienceNs();
        };
        if (ready.length == 0) resume.run();
        else directory.open(ready, resume);
    }

    private void begin() {
        ExpiredPrograms programs = directory.programs();
        int[] absentShards =
                IntStream.of(directory.openShards()).filter(this::isLeftOut).toArray();
        int[] absentPrograms =
                IntStream.of(programs.live()).filter(this::isProgramAbsent).toArray();
        // Q4: the outage boundary lasts only while the same parties are absent. One that has expired no longer counts.
        int[] wereAbsent = IntStream.of(boundary.absentPrograms())
                .filter(program -> !programs.excludes(program))
                .toArray();
        if (absentShards.length + absentPrograms.length == 0) {
            boundary = OutageBoundary.NONE;
        } else if (!Arrays.equals(absentShards, boundary.absentShards())
                || !Arrays.equals(absentPrograms, wereAbsent)) {
            boundary = new OutageBoundary(DirectoryView.NEW_BOUNDARY, absentShards, absentPrograms);
        }
        isPreparing = true;
        pacer.begun();
        begunAtNs = loop.nanoTime();
        long highestSeen = tracker.latest(directory.openShards()).stream()
                .mapToLong(ShardGcStatus::cycle)
                .max()
                .orElse(0);
        directory.beginCycle(highestSeen, boundary, this::begun);
    }

    private void begun(long number) {
        isPreparing = false;
        latestCycle = number;
        if (boundary.id() == DirectoryView.NEW_BOUNDARY) {
            boundary = new OutageBoundary(number, boundary.absentShards(), boundary.absentPrograms());
            LOG.info(
                    "Collecting without shards {} and programs {}, which are silent",
                    boundary.absentShards(),
                    boundary.absentPrograms());
        }
        cycle = newCycle(number);
        cycle.start();
    }

    private GcCycle newCycle(long number) {
        return new GcCycle(number, boundary, directory, tracker, loop, settings.resendNs(), new GcCycle.Listener() {
            @Override
            public void onBarrierOn(Map<Integer, ShardGcStatus> answers) {
                pacer.onBarrierOn(answers, begunAtNs);
            }

            @Override
            public void completed(Collection<ShardGcStatus> answers, long waitedNs) {
                GcCoordinator.this.completed(answers, waitedNs);
            }

            @Override
            public void givenUp() {
                // Q1: a boundary exists only once the cycle that opens it has ended everywhere.
                if (boundary.id() == number) boundary = OutageBoundary.NONE;
                retry("a shard has given it up");
            }

            @Override
            public void failed(String why) {
                GcCoordinator.this.failed(why);
            }
        });
    }

    private void completed(Collection<ShardGcStatus> answers, long waitedNs) {
        idleSinceNs = loop.nanoTime();
        pacer.ended(answers, waitedNs, idleSinceNs - Objects.requireNonNull(cycle).stageSinceNs, idleSinceNs);
        if (boundary.isNone()) pacer.wasFull();
        else if (cycle.opensBoundary()) pacer.openedBoundary(answers);
        lastWaitNs = waitsForSilentPrograms ? cycle.reportsNs : 0;
        if (boundary.isNone()) {
            waitsForSilentPrograms = false;
            patience.fullCycleEnded(idleSinceNs);
        }
        cycle = null;
        observeAbsences();
        if (boundary.id() != latestCycle) {
            directory.completeCycle(latestCycle, boundary.isNone(), pacer.lastCycleNs() / 1_000_000);
        }
        rest();
    }

    private void failed(String why) {
        boundary = OutageBoundary.NONE;
        retry(why);
    }

    private void retry(String why) {
        LOG.debug("Cycle {} is abandoned: {}", latestCycle, why);
        cycle = null;
        idleSinceNs = loop.nanoTime();
        nextCycleNs = idleSinceNs + pacer.retryNs(directory.openShards().length);
        pacer.hurry();
    }

    public void reported(int program, ReportedMessage report) {
        if (cycle != null) cycle.reported(program, report.cycle(), report.boundary());
    }

    /** For how long the cycle has waited for this program's report. */
    public long overdueNs(int program) {
        return cycle == null ? 0 : cycle.overdueNs(program);
    }

    /** Starts a cycle soon, after any that is under way. */
    public void hurry() {
        pacer.hurry();
    }

    /** About how much of each shard the latest cycle found in use. */
    public Map<Integer, Long> keptBytes() {
        return pacer.keptBytes();
    }

    public CycleStatus status() {
        long lastCycleMs = pacer.lastCycleNs() / 1_000_000;
        OutageBoundary shown = boundary.id() == DirectoryView.NEW_BOUNDARY ? OutageBoundary.NONE : boundary;
        if (cycle == null)
            return new CycleStatus(
                    latestCycle,
                    "IDLE",
                    (loop.nanoTime() - idleSinceNs) / 1_000_000,
                    new int[0],
                    new int[0],
                    shown,
                    lastCycleMs);
        long phaseMs = (loop.nanoTime() - cycle.stageSinceNs) / 1_000_000;
        return new CycleStatus(
                latestCycle,
                cycle.stage.name(),
                phaseMs,
                cycle.waitingForShards(),
                cycle.waitingForPrograms(),
                shown,
                lastCycleMs);
    }

    public void stop() {
        isStopped = true;
        if (cycle != null) cycle.abandon();
    }
}
