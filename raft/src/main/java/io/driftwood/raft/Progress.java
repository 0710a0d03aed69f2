package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a leader sends to one other member, and what it knows of it. Appends are pipelined. Any append that tells the
 * truth about the leader's log is safe whenever it is sent, so nothing here can lose an entry, only time.
 */
final class Progress {
    static final int MAX_APPEND_ENTRIES = 512;

    /** How many full appends may be unacknowledged. */
    private static final int WINDOW_APPENDS = 16;

    /** A learner that is far behind gets appends of this fraction of the usual size. */
    private static final int CATCH_UP_FRACTION = 8;

    /** A byte of log takes far longer to apply than a byte of a checkpoint does to load. */
    private static final int REPLAY_COST = 3;

    private final Member member;
    private final RaftContext context;
    private final ReplicationSettings settings;
    private final RaftLog log;
    private final Identity to;
    private final LogCursor cursor;
    private @Nullable SnapshotSender copy;

    /** Its log is known to match, on its disk, up to here. */
    private long matchIndex;

    private long sentIndex;
    private long toldCommitIndex;

    /** What was sent after this has not been acknowledged. */
    private long settledIndex;

    /** Counts the times that we went back, so that the refusals of a whole pipeline send us back only once. */
    private long attempt;

    /** While it is not known where the logs match, one append goes at a time. */
    private boolean searching;

    /** What a learner may be sent on account of the log's growth, and up to which entry that has been counted. */
    private long earnedBytes;

    private long earnedIndex;

    private long sentNs;
    private long fedNs;
    private long heardNs;
    private long copiedNs;
    private long timedIndex;
    private long timedNs;
    private long roundTripNs;
    private boolean ready;
    private boolean willing;

    // Kept here for the leader's other parts.
    boolean voter;
    boolean admitted;
    boolean eager;
    long probed;
    long confirmed;
    int probesInFlight;

    /** The member that answers on its node now, which proves that this one is dead. */
    @Nullable
    Identity successor;

    Progress(Member member, Identity to, long sentIndex) {
        this.member = member;
        this.to = to;
        this.sentIndex = sentIndex;
        context = member.context();
        settings = context.settings();
        log = member.log();
        cursor = new LogCursor(log, context);
        settledIndex = sentIndex;
        heardNs = context.nowNs();
    }

    Identity to() {
        return to;
    }

    long matchIndex() {
        return matchIndex;
    }

    /** How long it usually takes to have an entry on its disk, or 0 if that is not known. */
    long roundTripNs() {
        return roundTripNs;
    }

    long silenceNs() {
        return context.pacer().silenceNs(heardNs);
    }

    boolean isAnswering() {
        return successor == null && silenceNs() < 2 * settings.electionNs();
    }

    boolean isCaughtUp(long index) {
        return isAnswering() && ready && matchIndex >= index;
    }

    /** Whether it would take over: it is not stopping, and its disk works. */
    boolean isWilling() {
        return willing;
    }

    /** The log must be kept after this entry, if it is to catch up without another copy. */
    long wantedIndex() {
        if (!isAnswering()) return Long.MAX_VALUE;
        return copy != null ? copy.index() : settledIndex;
    }

    /** Sends what is due, and says whether there is more to send at once. A lazy feed waits to make a batch. */
    boolean advance(boolean urgent) {
        if (successor != null) return false;
        if (sentIndex < log.baseIndex()) goBackTo(log.baseIndex());
        boolean more = copy != null ? advanceCopy(copy) : advanceLog(urgent);
        // In the gaps between bursts too, or a follower would always be one entry behind.
        boolean hasNews = toldCommitIndex < log.commitIndex() && matchIndex == log.lastIndex();
        if (context.pacer().isTick() && (hasNews || context.nowNs() - sentNs >= settings.heartbeatNs() / 2)) {
            // An idle follower answers only now and then. One that has missed something refuses this, and is resent it.
            boolean answer = matchIndex < sentIndex || !ready || silenceNs() > settings.electionNs() / 2;
            begin(answer);
            send();
        }
        if (context.pacer().isTick() && silenceNs() > settings.electionNs()) {
            // Its acknowledgements wait for its disk, and this does not. So slow disks don't look like a lost majority.
            member.frame(RaftMessageType.READ_INDEX, to).i64(probed);
            context.post().send();
        }
        return more;
    }

    private boolean advanceLog(boolean urgent) {
        if (sentIndex >= log.lastIndex() || !hasWindow()) return false;
        boolean full = log.bytes(sentIndex, log.lastIndex()) >= settings.appendBytes()
                || log.lastIndex() - sentIndex >= MAX_APPEND_ENTRIES;
        if (!urgent && !full && !context.pacer().reached(fedNs + settings.lazyNs())) return false;
        if (context.post().isBusy(to.node())) {
            return context.pacer().reached(context.nowNs() + settings.hedgeNs());
        }
        boolean catchingUp = !voter && log.bytes(sentIndex, log.lastIndex()) > settings.appendBytes();
        if (catchingUp && !mayCatchUp()) return false;
        int appendBytes = settings.appendBytes() / (catchingUp ? CATCH_UP_FRACTION : 1);
        Writer out = begin(true);
        long from = sentIndex;
        while (sentIndex < log.lastIndex()
                && sentIndex - from < MAX_APPEND_ENTRIES
                && log.bytes(from, sentIndex) < appendBytes) {
            long index = sentIndex + 1;
            Reader entry = cursor.get(index, log.lastIndex());
            if (entry == null) break;
            out.i32(log.termAt(index)).u8(log.tagAt(index)).i32(entry.remaining());
            out.raw(entry.array(), entry.position(), entry.remaining());
            sentIndex = index;
        }
        if (sentIndex == from) return false;
        send();
        if (catchingUp && earnedBytes > 0) earnedBytes -= log.bytes(from, sentIndex);
        else if (catchingUp) context.copies().spend(REPLAY_COST * (int) log.bytes(from, sentIndex));
        fedNs = context.nowNs();
        if (timedIndex == 0) {
            timedIndex = sentIndex;
            timedNs = fedNs;
        }
        return sentIndex < log.lastIndex();
    }

    /**
     * Nobody waits for a learner, but what it is sent goes through its node's shared log, ahead of other groups' syncs.
     * So it gets the log as fast as that grows, and its backlog at a third of the pace of a copy.
     */
    private boolean mayCatchUp() {
        long from = Math.clamp(earnedIndex, log.baseIndex(), log.lastIndex());
        earnedBytes = Math.min(settings.appendBytes(), earnedBytes + log.bytes(from, log.lastIndex()));
        earnedIndex = log.lastIndex();
        return earnedBytes > 0 || context.copies().allows();
    }

    private boolean hasWindow() {
        if (searching) return sentIndex == settledIndex;
        return log.bytes(settledIndex, sentIndex) < (long) WINDOW_APPENDS * settings.appendBytes()
                && sentIndex - settledIndex < 2 * MAX_APPEND_ENTRIES;
    }

    private boolean advanceCopy(SnapshotSender running) {
        if (!running.isOver()) return running.advance();
        goBackTo(Math.max(running.index(), log.baseIndex()));
        close();
        return true;
    }

    private Writer begin(boolean answer) {
        toldCommitIndex = log.commitIndex();
        Writer out = member.frame(RaftMessageType.APPEND, to).i64(sentIndex).i32(log.termAt(sentIndex));
        return out.i64(log.commitIndex()).i64(attempt).bool(answer);
    }

    private void send() {
        context.post().send();
        sentNs = context.nowNs();
    }

    private void goBackTo(long index) {
        sentIndex = index;
        settledIndex = index;
        searching = true;
        timedIndex = 0;
        fedNs = 0;
        attempt++;
    }

    void heard() {
        heardNs = context.nowNs();
    }

    void accepted(long index, boolean nowReady, boolean nowWilling) {
        ready = nowReady;
        willing = nowWilling;
        matchIndex = Math.max(matchIndex, index);
        if (index < settledIndex) return;
        settledIndex = index;
        sentIndex = Math.max(sentIndex, index);
        searching = false;
        if (copy != null && index >= log.baseIndex()) close();
        if (timedIndex != 0 && index >= timedIndex) {
            long sampleNs = context.nowNs() - timedNs;
            // One long sample, as after a pause, says little about the next.
            roundTripNs =
                    roundTripNs == 0 ? sampleNs : roundTripNs + (Math.min(sampleNs, 4 * roundTripNs) - roundTripNs) / 8;
            timedIndex = 0;
        }
    }

    void refused(long ofAttempt, long previous, long hint) {
        if (ofAttempt != attempt || copy != null || previous <= matchIndex) return;
        if (previous > log.baseIndex()) {
            goBackTo(Math.clamp(Math.max(hint, matchIndex), log.baseIndex(), Math.min(previous - 1, log.lastIndex())));
        } else if (previous == log.baseIndex() && context.nowNs() - copiedNs > settings.electionNs()) {
            goBackTo(previous);
            StoredCheckpoint checkpoint = Objects.requireNonNull(log.checkpoint());
            copy = new SnapshotSender(member, to, context.nowNs(), checkpoint);
        }
    }

    void chunkTaken(long id, int next) {
        if (copy != null) copy.taken(id, next);
    }

    /** Ends any copy. */
    void close() {
        if (copy == null) return;
        copy.close();
        copy = null;
        copiedNs = context.nowNs();
    }
}
