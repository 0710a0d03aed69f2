package io.driftwood.founding;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Findings;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.FoundingProgress;
import io.driftwood.wire.FoundingReport;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Salvages.Hold;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.HoldingMessage;
import io.driftwood.wire.message.StepDoneMessage;
import io.driftwood.wire.message.StepMessage;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the shards through the phases of a founding. It lasts for one term of the directory, and starts from what that has logged. */
public final class FoundingDriver {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingDriver.class);
    private static final long ASK_EVERY_NS = 100_000_000;

    /** Several times as long as it takes to copy the largest shards. */
    private static final long MAX_MOVE_NS = 300_000_000_000L;

    /** The directory, during this term. A callback runs once the change is applied, or never if the term ends first. */
    public interface Directory {
        ClusterMap map();

        FoundingProgress progress();

        void advance(FoundingProgress next, Runnable done);

        /** H10: commits a map that says how much is held. */
        void count(Hold hold, Runnable done);

        /** R15. Whether some group has, or may have, a majority in one domain, and the planner has yet to end that. */
        boolean isSpreading();

        /**
         * T7: takes the next step, if any can be taken now, towards a map in which every shard up to this one is open or given up. Those
         * that it adds are empty. Returns whether it has begun one.
         */
        boolean extendTo(int shard, Runnable done);

        /** Commits a map whose founding has ended. */
        void open(int typesInUse, Runnable done);
    }

    private final Directory directory;
    private final Routes routes;
    private final Loop loop;

    /** The findings of the shards that have finished the current step. */
    private final TreeMap<Integer, Findings> finished = new TreeMap<>();

    /** What each shard holds, until the map has the sum. */
    private final TreeMap<Integer, Hold> holds = new TreeMap<>();

    private long mapVersion;
    private long mapSeenNs;
    private long nextAskNs;
    private boolean isCommitting;

    public FoundingDriver(Directory directory, Routes routes, Loop loop) {
        this.directory = directory;
        this.routes = routes;
        this.loop = loop;
        nextAskNs = loop.nanoTime();
    }

    public void tick() {
        if (isCommitting || !directory.map().ancestry().isFounding()) return;
        FoundingProgress progress = directory.progress();
        int[] waitingFor = waitingFor();
        if (progress.phase() == FoundingPhase.OPEN) {
            if (awaitsSpreading()) return;
            isCommitting = true;
            directory.open(progress.findings().typesInUse(), () -> LOG.info("The cluster has been founded"));
        } else if (waitingFor.length == 0 && !holds.isEmpty()) {
            countHolds();
        } else if (waitingFor.length == 0 && lackedBirthplace(progress) != 0) {
            isCommitting = directory.extendTo(lackedBirthplace(progress), () -> isCommitting = false);
        } else if (waitingFor.length == 0) {
            advance(next(progress));
        } else if (loop.nanoTime() - nextAskNs >= 0) {
            nextAskNs = loop.nanoTime() + ASK_EVERY_NS;
            for (int shard : waitingFor) ask(shard, progress);
        }
    }

    /**
     * A plan is drawn before any node has said where it is, so it can put all of a group on one host. The first writes would then be
     * confirmed there alone. But a move that is stuck must not keep the cluster shut, and the status tells of such a group.
     */
    private boolean awaitsSpreading() {
        if (directory.map().version() != mapVersion) {
            mapVersion = directory.map().version();
            mapSeenNs = loop.nanoTime();
        }
        if (loop.nanoTime() - nextAskNs < 0) return true;
        nextAskNs = loop.nanoTime() + ASK_EVERY_NS;
        return loop.nanoTime() - mapSeenNs < MAX_MOVE_NS && directory.isSpreading();
    }

    /** Every member is asked, since none may lead yet. */
    private void ask(int shard, FoundingProgress progress) {
        Writer frame = new StepMessage(progress.step(), progress.phase()).frame(new Writer(), shard);
        Link leader = routes.toLeader(shard);
        if (leader != null) leader.send(frame);
        routes.sendToOthers(shard, frame);
    }

    public void finished(StepDoneMessage done) {
        if (!isCommitting && done.step() == directory.progress().step()) finished.put(done.shard(), done.findings());
    }

    public void holding(HoldingMessage message) {
        StepDoneMessage done = message.done();
        if (isCommitting || done.step() != directory.progress().step() || finished.containsKey(done.shard())) return;
        holds.put(done.shard(), message.hold());
        finished(done);
    }

    private void countHolds() {
        isCommitting = true;
        directory.count(holds.values().stream().reduce(Hold.NONE, Hold::plus), () -> {
            holds.clear();
            isCommitting = false;
        });
    }

    private static boolean isRelinking(FoundingProgress progress) {
        return progress.phase() == FoundingPhase.RELINK || progress.phase() == FoundingPhase.RELINK_OLDER;
    }

    /** The highest shard that a copy waits for, and that may yet open; or 0. */
    private int lackedBirthplace(FoundingProgress progress) {
        if (!isRelinking(progress)) return 0;
        ClusterMap map = directory.map();
        return finished.values().stream()
                .flatMap(each -> each.listedReferences().stream())
                .mapToInt(copy -> Refs.shard(copy.target()))
                .filter(id -> mayYetOpen(id, map))
                .max()
                .orElse(0);
    }

    private static boolean mayYetOpen(int shard, ClusterMap map) {
        ShardEntry entry = map.shard(shard);
        return entry == null ? !map.hasGivenUp(shard) : !entry.open();
    }

    private FoundingProgress next(FoundingProgress now) {
        Findings found = finished.values().stream().reduce(Findings.NONE, Findings::plus);
        if (isRelinking(now) && !found.listedReferences().isEmpty())
            return new FoundingProgress(now.step() + 1, now.phase(), now.findings());
        // A shard says all that it has pruned so far, since a new leader can't tell in which round that was.
        if (now.phase() == FoundingPhase.PRUNE)
            found = Findings.ofPrune(found.pruned() - now.findings().pruned());
        FoundingPhase phase = switch (now.phase()) {
            case DROP -> FoundingPhase.SETTLE;
            case SETTLE -> directory.map().ancestry().hasLoss() ? FoundingPhase.RELINK : FoundingPhase.SURVEY;
            case RELINK -> FoundingPhase.RELINK_OLDER;
            case RELINK_OLDER -> FoundingPhase.PRUNE;
            // A forwarder may have led to one that has only just been freed.
            case PRUNE -> found.pruned() > 0 ? FoundingPhase.PRUNE : FoundingPhase.SURVEY;
            case SURVEY, OPEN -> FoundingPhase.OPEN;
        };
        return new FoundingProgress(now.step() + 1, phase, now.findings().plus(found));
    }

    private void advance(FoundingProgress next) {
        isCommitting = true;
        directory.advance(next, () -> {
            LOG.info("The founding goes on to {}", next.phase());
            finished.clear();
            isCommitting = false;
            nextAskNs = loop.nanoTime();
        });
    }

    private int[] waitingFor() {
        return directory.map().shards().stream()
                .filter(ShardEntry::open)
                .mapToInt(ShardEntry::id)
                .filter(shard -> !finished.containsKey(shard))
                .toArray();
    }

    public FoundingReport report() {
        boolean isOver = directory.progress().phase() == FoundingPhase.OPEN
                || !directory.map().ancestry().isFounding();
        return new FoundingReport(directory.map().ancestry(), directory.progress(), isOver ? new int[0] : waitingFor());
    }
}
