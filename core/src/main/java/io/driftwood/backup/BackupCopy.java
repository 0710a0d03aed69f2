package io.driftwood.backup;

import io.driftwood.backup.BackupStep.Kind;
import io.driftwood.backup.Manifest.ShardFile;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The last step of a {@link BackupAttempt}: reads each shard's checkpoint from its source, and waits for one that is away (K3). */
final class BackupCopy {
    /** From one read of a shard to the next, the round trip included. It keeps a node under 64 MB a second for each. */
    private static final long READ_GAP_NS = 2_000_000;

    private static final long POLL_NS = 20_000_000;
    private static final long RETRY_NS = 200_000_000;
    private static final long REVIEW_NS = 250_000_000;

    /** Twice this is well within the time after which a {@link BackupSource} gives up. */
    private static final long KEEP_EVERY_NS = 4_000_000_000L;

    /** The limits of the wait for a source that is silent, or has not come to the cut. The longer is for a machine that reboots. */
    private static final long MIN_WAIT_NS = 10_000_000_000L;

    private static final long MAX_WAIT_NS = 600_000_000_000L;

    /** A shard's cut, and the address of the member that keeps it. */
    record Cut(int shard, String source, long index, int term) {}

    private enum Reading {
        NO,
        IN_WINDOW,
        /** It has left the window to the others. */
        OVERDUE
    }

    private static final class Part {
        final Cut cut;
        final CRC32C checksum = new CRC32C();
        long file;
        long chunks;
        long position;
        long bytes;
        Reading reading = Reading.NO;
        long askedNs;
        long remindedNs;
        boolean isReminding;
        boolean isStuck;
        long stuckNs;
        String whyStuck = "";
        boolean isCopied;

        Part(Cut cut) {
            this.cut = cut;
        }
    }

    private final Loop loop;
    private final BiFunction<String, BackupStep, CompletableFuture<Reader>> nodes;
    private final BackupRun.Destination destination;
    private final long token;
    private final boolean canResume;
    private final List<Part> parts = new ArrayList<>();
    private final ReadWindow window = new ReadWindow();

    /** How many reads are overdue, by address. Its other shards wait meanwhile, or they would fill the window. */
    private final Map<String, Integer> overdue = new HashMap<>();

    private final CompletableFuture<List<ShardFile>> done = new CompletableFuture<>();
    private final long beganNs;
    private long progressNs;
    private int copiedParts;
    private Consumer<Cut> copied = _ -> {};
    private Consumer<Cut> lost = _ -> {};

    BackupCopy(
            Loop loop,
            BiFunction<String, BackupStep, CompletableFuture<Reader>> nodes,
            BackupRun.Destination destination,
            long token,
            int protocol) {
        this.loop = loop;
        this.nodes = nodes;
        this.destination = destination;
        this.token = token;
        canResume = protocol >= BackupStep.FETCH_SINCE_PROTOCOL;
        beganNs = loop.nanoTime();
        progressNs = beganNs;
    }

    /** The result is in the order of the cuts. It fails as soon as one is lost, since the others are no use without it. */
    CompletableFuture<List<ShardFile>> run(List<Cut> cuts, Consumer<Cut> whenCopied, Consumer<Cut> whenLost) {
        copied = whenCopied;
        lost = whenLost;
        cuts.forEach(cut -> parts.add(new Part(cut)));
        parts.forEach(part -> part.remindedNs = beganNs);
        parts.forEach(this::queue);
        loop.schedule(REVIEW_NS, this::review);
        return done;
    }

    private void queue(Part part) {
        if (done.isDone()) return;
        if (overdue.containsKey(part.cut.source)) loop.schedule(RETRY_NS, () -> queue(part));
        else window.add(() -> beginRead(part));
    }

    private void beginRead(Part part) {
        if (overdue.containsKey(part.cut.source)) {
            loop.schedule(0, window::leave);
            queue(part);
            return;
        }
        part.reading = Reading.IN_WINDOW;
        part.askedNs = loop.nanoTime();
        read(part);
    }

    private void read(Part part) {
        if (done.isDone()) return;
        Cut cut = part.cut;
        part.remindedNs = loop.nanoTime();
        BackupStep step = canResume
                ? new BackupStep(cut.shard, Kind.FETCH, token, cut.index, cut.term, part.chunks, part.position)
                : new BackupStep(cut.shard, Kind.READ, token, cut.index, cut.term, part.chunks);
        var _ = nodes.apply(cut.source, step).whenComplete((answer, failure) -> {
            if (done.isDone()) return;
            try {
                if (failure == null) take(part, answer);
                else unanswered(part, BackupRun.causeOf(failure));
            } catch (RuntimeException | Error e) {
                fail(part, e);
            }
        });
    }

    private void unanswered(Part part, Throwable failure) {
        if (!canResume) {
            fail(part, failure);
            return;
        }
        becomeOverdue(part);
        part.whyStuck = String.valueOf(failure.getMessage());
        loop.schedule(RETRY_NS, () -> read(part));
    }

    private void take(Part part, Reader answer) {
        String whyLost = canResume ? answer.string() : "";
        if (!whyLost.isEmpty()) throw new BackupException("the node at " + part.cut.source + ": " + whyLost);
        if (canResume) checkFile(part, answer.i64(), answer.i64());
        boolean hasBegun = answer.bool();
        boolean isLast = answer.bool();
        int chunks = answer.i32();
        byte[] bytes = answer.rest();
        long tookNs = loop.nanoTime() - part.askedNs;
        if (chunks > 0) destination.append(part.cut.shard, bytes);
        part.checksum.update(bytes);
        part.chunks += chunks;
        part.bytes += bytes.length;
        window.answered(tookNs, chunks > 0);
        if (part.reading == Reading.IN_WINDOW) window.leave();
        else overdue.compute(part.cut.source, (_, reads) -> reads == null || reads == 1 ? null : reads - 1);
        part.reading = Reading.NO;
        if (hasBegun) {
            progressNs = loop.nanoTime();
            part.isStuck = false;
        } else {
            becomeStuck(part, "does not keep up");
        }
        if (isLast) finish(part);
        else
            loop.schedule(
                    part.chunks > 0 ? Math.max(0, part.askedNs + READ_GAP_NS - loop.nanoTime()) : POLL_NS,
                    () -> queue(part));
    }

    /** K3. A member that writes its checkpoint again may put the same state in other chunks. */
    private static void checkFile(Part part, long file, long nextPosition) {
        if (part.chunks > 0 && file != part.file)
            throw new BackupException(memberOf(part) + " has lost the file that was being copied");
        part.file = file;
        part.position = nextPosition;
    }

    private static String memberOf(Part part) {
        return "the member of shard " + part.cut.shard + " on " + part.cut.source;
    }

    private void finish(Part part) {
        part.isCopied = true;
        copied.accept(part.cut);
        if (++copiedParts < parts.size()) return;
        done.complete(parts.stream()
                .map(each -> new ShardFile(each.cut.shard, each.bytes, (int) each.checksum.getValue()))
                .toList());
    }

    private void fail(Part part, Throwable why) {
        lost.accept(part.cut);
        done.completeExceptionally(why);
    }

    private void becomeOverdue(Part part) {
        if (part.reading != Reading.IN_WINDOW) return;
        part.reading = Reading.OVERDUE;
        overdue.merge(part.cut.source, 1, Integer::sum);
        becomeStuck(part, "does not answer");
        window.leave();
    }

    private void becomeStuck(Part part, String how) {
        if (!part.isStuck) part.stuckNs = part.askedNs;
        part.isStuck = true;
        part.whyStuck = memberOf(part) + " " + how;
    }

    private void review() {
        long nowNs = loop.nanoTime();
        for (Part part : parts) {
            if (done.isDone()) return;
            if (part.isCopied) continue;
            if (nowNs - part.askedNs > window.overdueNs()) becomeOverdue(part);
            if (part.isStuck && hasWaitedEnough(nowNs - part.stuckNs)) fail(part, new BackupException(part.whyStuck));
            else if (nowNs - part.remindedNs > KEEP_EVERY_NS && part.reading == Reading.NO) remind(part);
        }
        loop.schedule(REVIEW_NS, this::review);
    }

    /** To begin again would cost as long as the copy has worked. So it is worth standing idle for that long, and no longer. */
    private boolean hasWaitedEnough(long waitedNs) {
        return waitedNs > MAX_WAIT_NS
                || (waitedNs > MIN_WAIT_NS && loop.nanoTime() - progressNs > progressNs - beganNs);
    }

    /** Among many shards on a slow link, a member may wait so long for its next read that it would give the backup up. */
    private void remind(Part part) {
        if (part.isReminding) return;
        part.isReminding = true;
        part.remindedNs = loop.nanoTime();
        var _ = nodes.apply(part.cut.source, new BackupStep(part.cut.shard, Kind.KEEP, token))
                .whenComplete((_, _) -> part.isReminding = false);
    }
}
