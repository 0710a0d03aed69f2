package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogCursor;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.AppendMessage;
import io.driftwood.raft.message.AppendOkMessage;
import io.driftwood.raft.message.AppendRejectedMessage;
import io.driftwood.raft.message.InstallSnapshotAckMessage;
import io.driftwood.raft.message.MemberSender;
import io.driftwood.raft.message.NoRoomMessage;
import io.driftwood.raft.message.ReadIndexMessage;
import io.driftwood.raft.snapshot.SnapshotSender;
import io.driftwood.storage.Packed;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of one other member, and what it sends it: Raft's {@code nextIndex} and {@code matchIndex}, with
 * the states of etcd's {@code Progress}. Unlike etcd's it also sends, it may hold entries back to batch them (see {@link
 * Leader}), and it paces a learner. Any append that tells the truth about the leader's log is safe whenever it is sent, so
 * nothing here can lose an entry, only time.
 */
final class Progress {
    /** How many full appends may be unacknowledged. */
    private static final int WINDOW_APPENDS = 32;

    /** A learner that is far behind gets appends of this fraction of the usual size. */
    private static final int CATCH_UP_FRACTION = 4;

    /** A byte of log takes far longer to apply than a byte of a checkpoint does to load. */
    private static final int REPLAY_COST = 3;

    /**
     * A learner gets a fresh copy if its backlog is so many times the state, and over this fraction of the least log that is
     * worth a checkpoint.
     */
    private static final int LONG_BACKLOG = 8;

    /** How many times as fast as the log grows it may go to a learner that a group of two voters is waiting for. */
    private static final int HURRIED_PACE = 3;

    private static final int LAZY_ROUND_TRIPS = 4;

    private enum State {
        /** It is not known where the logs match, so one append goes at a time. */
        PROBE,
        /** Appends are pipelined. A new leader begins here, and a rejection corrects it. */
        REPLICATE,
        /** The log no longer reaches it. */
        SNAPSHOT
    }

    /** It only moves down this list. */
    private enum Suffrage {
        /** A learner that is sent nothing, since the configuration that names it may not be committed. */
        PROPOSED,
        LEARNER,
        VOTER
    }

    private final RaftContext context;
    private final ReplicationSettings settings;
    private final RaftLog log;
    private final Applier applier;
    private final MemberSender sender;
    private final Identity to;
    private final LogCursor cursor;
    private final AppendMessage append = new AppendMessage();
    private State state = State.REPLICATE;
    private Suffrage suffrage = Suffrage.PROPOSED;

    /** Present just in {@link State#SNAPSHOT}. */
    private @Nullable SnapshotSender snapshot;

    /** The member that answers on its node now, which proves that this one is dead. */
    private @Nullable Identity successor;

    /** Its log is known to match, on its disk, up to here. */
    private long matchIndex;

    private long nextIndex;

    /** The entries after this one and before {@link #nextIndex} are in flight. */
    private long settledIndex;

    private long toldCommitIndex;

    /** Counts the times that we went back, so that the rejections of a whole pipeline send us back only once. */
    private long attempt;

    /** What a learner may be sent on account of the log's growth, and up to which entry that has been counted. */
    private long earnedBytes;

    private long earnedIndex;

    /** The entry that a fresh copy must include, once one is wanted, or 0. */
    private long freshCopyIndex;

    private boolean hasHadFreshCopy;
    private long sentNs;
    private long entriesSentNs;
    private long heardNs;
    private long excusedNs;
    private long snapshotEndedNs;
    private long timedIndex;
    private long timedNs;
    private long roundTripNs;
    private long latestRoundTripNs;

    // As its latest acknowledgement said.
    private boolean isReady;
    private boolean isWilling;
    private long stateLimitBytes = Long.MAX_VALUE;

    /** The {@link Leader}'s choice. */
    boolean eager;

    /** As its latest acknowledgement said. */
    boolean isLosingGround;

    // Kept here for ReadIndex.
    long readsAsked;
    long readsConfirmed;
    int readRequestsInFlight;

    Progress(MemberContext member, Identity to, long nextIndex) {
        this.to = to;
        this.nextIndex = nextIndex;
        context = member.context();
        settings = context.settings();
        log = member.log();
        applier = member.applier();
        sender = member.sender();
        cursor = context.newCursor(log);
        settledIndex = nextIndex - 1;
        earnedIndex = log.lastIndex();
        heardNs = context.nowNs();
    }

    static @Nullable Progress on(List<Progress> followers, int node) {
        for (Progress progress : followers) if (progress.to().node() == node) return progress;
        return null;
    }

    Identity to() {
        return to;
    }

    long matchIndex() {
        return matchIndex;
    }

    private long sentIndex() {
        return nextIndex - 1;
    }

    boolean isVoter() {
        return suffrage == Suffrage.VOTER;
    }

    boolean isAdmitted() {
        return suffrage != Suffrage.PROPOSED;
    }

    void admit() {
        if (suffrage == Suffrage.PROPOSED) suffrage = Suffrage.LEARNER;
    }

    void promote() {
        suffrage = Suffrage.VOTER;
    }

    @Nullable
    Identity successor() {
        return successor;
    }

    void supersededBy(Identity next) {
        successor = next;
    }

    /** Of an entry, so it includes the follower's sync. */
    long latestRoundTripNs() {
        return latestRoundTripNs;
    }

    /** How long it usually takes to have an entry on its disk, or 0 if that is not known. */
    long roundTripNs() {
        return roundTripNs;
    }

    long silenceNs() {
        return context.clock().silenceNs(heardNs);
    }

    boolean hasAnsweredSince(long sinceNs) {
        return heardNs > sinceNs;
    }

    boolean isAnswering() {
        return successor == null && silenceNs() < 2 * settings.electionNs();
    }

    /** Its answers are behind a large frame from its node. */
    void excuseSilence() {
        if (silenceNs() < ElectionTimer.MAX_EXCUSED_ELECTIONS * settings.electionNs()) excusedNs = context.nowNs();
    }

    boolean isExcused() {
        return successor == null && context.nowNs() - excusedNs < settings.electionNs();
    }

    boolean isCaughtUp(long index) {
        return isAnswering() && isReady && matchIndex >= index;
    }

    /** Whether it would take over: it could serve now, it is not stopping, and its disk works. */
    boolean isWilling() {
        return isWilling;
    }

    long stateLimitBytes() {
        return stateLimitBytes;
    }

    /** The log must be kept after this entry, if it is to catch up without another snapshot. */
    long wantedIndex() {
        if (!isAnswering()) return Long.MAX_VALUE;
        return snapshot != null ? snapshot.index() : settledIndex;
    }

    /** Sends what is due, and says whether there is more to send at once. Unless urgent, it waits to make a batch. */
    boolean advance(boolean urgent) {
        if (successor != null) return false;
        if (nextIndex <= log.baseIndex()) goBackTo(log.baseIndex());
        check(settledIndex < nextIndex && nextIndex <= log.lastIndex() + 1, "what is in flight is in the leader's log");
        if (context.clock().isTick() && !isVoter()) skipLongBacklog();
        boolean more = switch (state) {
            case PROBE -> sentIndex() == settledIndex && sendEntries(urgent);
            case REPLICATE -> replicate(urgent);
            case SNAPSHOT -> advanceSnapshot(Objects.requireNonNull(snapshot));
        };
        if (context.clock().isTick()) heartbeat();
        return more;
    }

    /** Only what an open pipeline takes. All else waits for {@link #advance}. */
    void sendNewEntries() {
        if (successor == null && state == State.REPLICATE && nextIndex > log.baseIndex()) replicate(true);
    }

    /** The log can grow by two appends in every turn, so a learner that is to gain needs twice as much. */
    private boolean replicate(boolean urgent) {
        for (int appends = isVoter() ? 2 : 4 * CATCH_UP_FRACTION; appends > 0; appends--)
            if (!hasWindow() || !sendEntries(urgent)) return false;
        return true;
    }

    private void heartbeat() {
        // In the gaps between bursts too, or a follower would always be one entry behind.
        boolean hasNews = toldCommitIndex < log.commitIndex() && matchIndex == log.lastIndex();
        if (hasNews || context.nowNs() - sentNs >= settings.heartbeatNs() / 2) {
            // An idle follower answers only now and then. One that has missed something rejects this, and is resent it.
            beginAppend(matchIndex < sentIndex() || !isReady || !isWilling || silenceNs() > settings.electionNs() / 2);
            finishAppend();
        }
        // Its acknowledgements wait for its disk, and this does not. So slow disks don't look like a lost majority.
        if (silenceNs() > settings.electionNs()) sender.send(to, new ReadIndexMessage().set(readsAsked));
    }

    private boolean hasWindow() {
        return log.bytes(settledIndex, sentIndex()) < (long) WINDOW_APPENDS * settings.appendBytes()
                && sentIndex() - settledIndex < 2 * AppendMessage.MAX_ENTRIES;
    }

    private boolean sendEntries(boolean urgent) {
        long from = sentIndex();
        if (from >= log.lastIndex()) return false;
        long waitingBytes = log.bytes(from, log.lastIndex());
        boolean full = waitingBytes >= settings.appendBytes() || log.lastIndex() - from >= AppendMessage.MAX_ENTRIES;
        if (!urgent && !full && !context.clock().reached(entriesSentNs + lazyNs())) return false;
        if (sender.isBusy(to)) return context.clock().reached(context.nowNs() + settings.hedgeNs());
        boolean catchingUp = !isVoter() && waitingBytes > settings.appendBytes();
        if (catchingUp && !mayCatchUp()) return false;
        writeEntries(beginAppend(true), settings.appendBytes() / (catchingUp ? CATCH_UP_FRACTION : 1));
        if (sentIndex() == from) return false;
        finishAppend();
        if (catchingUp && earnedBytes > 0) earnedBytes -= log.bytes(from, sentIndex());
        else if (catchingUp) context.catchUp().spend(REPLAY_COST * (int) log.bytes(from, sentIndex()));
        entriesSentNs = context.nowNs();
        if (timedIndex == 0) {
            timedIndex = sentIndex();
            timedNs = entriesSentNs;
        }
        return nextIndex <= log.lastIndex();
    }

    /** N8. Among many slow links, batches that are a round trip apart would be as many as the eager follower gets. */
    private long lazyNs() {
        long slowNs = context.savesPackets().getAsBoolean() ? LAZY_ROUND_TRIPS * roundTripNs : 0;
        return Math.max(settings.lazyNs(), Math.min(slowNs, settings.heartbeatNs() / 2));
    }

    /** It stops early at an entry that is still on its way from the disk. */
    private void writeEntries(Writer out, int maxBytes) {
        long from = sentIndex();
        for (; nextIndex <= log.lastIndex(); nextIndex++) {
            if (sentIndex() - from == AppendMessage.MAX_ENTRIES || log.bytes(from, sentIndex()) >= maxBytes) return;
            Packed entry = cursor.get(nextIndex, log.lastIndex());
            if (entry == null) return;
            AppendMessage.writeEntry(out, log.termAt(nextIndex), log.tagAt(nextIndex), entry);
        }
    }

    /**
     * Nobody waits for a learner, but what it is sent goes through its node's shared log, ahead of other groups' syncs.
     * So it gets the log as fast as that grows, and its backlog at a third of the pace of a snapshot. A group that can't
     * spare another voter hurries, but only while the learner keeps up: the rest it would have to read back from its disk.
     */
    private boolean mayCatchUp() {
        // All of the growth counts, however large its steps. What did not could outrun the pace.
        int pace = isReady && log.configuration().voters().size() == 2 ? HURRIED_PACE : 1;
        earnedBytes += pace * log.bytes(Math.max(earnedIndex, sentIndex()), log.lastIndex());
        earnedBytes = Math.min(earnedBytes, log.bytes(sentIndex(), log.lastIndex()));
        earnedIndex = log.lastIndex();
        return earnedBytes > 0 || context.catchUp().allows();
    }

    /**
     * A busy group with a small state has far more log than state, and no checkpoint is due until it has. This is done only
     * once: a learner that is slow to take a copy would have a long backlog after each, whereas it gains on the log.
     */
    private void skipLongBacklog() {
        if (hasHadFreshCopy || state != State.REPLICATE || !isAnswering()) return;
        long backlogBytes = log.bytes(sentIndex(), applier.appliedIndex());
        if (backlogBytes <= settings.checkpointLogBytes() / LONG_BACKLOG
                || backlogBytes <= LONG_BACKLOG * applier.checkpointBytes()) return;
        if (freshCopyIndex <= sentIndex()) freshCopyIndex = applier.appliedIndex();
        if (log.checkpointIndex() < freshCopyIndex) applier.checkpointer().request();
        else beginSnapshot(log.checkpointIndex());
        hasHadFreshCopy = state == State.SNAPSHOT;
    }

    private boolean advanceSnapshot(SnapshotSender running) {
        // S9. A checkpoint that has a successor takes the room of the next. One bad follower must not stop its leader
        // so.
        boolean isInTheWay = running.isStuck()
                && running.index() < log.checkpointIndex()
                && context.storage().budget().logRoomBytes() <= 0;
        if (!running.isOver() && !isInTheWay) return running.advance();
        close();
        goBackTo(Math.max(running.index(), log.baseIndex()));
        return true;
    }

    private Writer beginAppend(boolean wantsAck) {
        toldCommitIndex = log.commitIndex();
        return sender.beginAppend(
                to, append.set(sentIndex(), log.termAt(sentIndex()), toldCommitIndex, attempt, wantsAck));
    }

    private void finishAppend() {
        sender.finishAppend();
        sentNs = context.nowNs();
    }

    /** Forgets what is in flight, and tries whether the logs match at this entry. */
    private void goBackTo(long index) {
        nextIndex = index + 1;
        settledIndex = index;
        if (state == State.REPLICATE) state = State.PROBE;
        timedIndex = 0;
        entriesSentNs = 0;
        attempt++;
    }

    void heard() {
        heardNs = context.nowNs();
    }

    void accepted(AppendOkMessage ack) {
        long index = ack.matchIndex();
        isReady = ack.isReady();
        isWilling = ack.isWilling();
        stateLimitBytes = ack.stateLimitBytes();
        matchIndex = Math.max(matchIndex, index);
        if (index < settledIndex) return;
        settledIndex = index;
        nextIndex = Math.max(nextIndex, index + 1);
        if (index >= log.baseIndex()) close();
        if (state == State.PROBE) state = State.REPLICATE;
        if (timedIndex != 0 && index >= timedIndex) {
            long sampleNs = context.nowNs() - timedNs;
            latestRoundTripNs = sampleNs;
            // One long sample, as after a pause, says little about the next.
            roundTripNs =
                    roundTripNs == 0 ? sampleNs : roundTripNs + (Math.min(sampleNs, 4 * roundTripNs) - roundTripNs) / 8;
            timedIndex = 0;
        }
    }

    void rejected(AppendRejectedMessage rejection) {
        long previous = rejection.previousIndex();
        if (rejection.attempt() != attempt || state == State.SNAPSHOT || previous <= matchIndex) return;
        if (needsWeighing(rejection)) {
            if (log.checkpointIndex() == 0) applier.checkpointer().request();
            else beginSnapshot(log.checkpointIndex());
        } else if (previous > log.baseIndex()) {
            long hint = Math.max(rejection.hintIndex(), matchIndex);
            goBackTo(Math.clamp(hint, log.baseIndex(), Math.min(previous - 1, log.lastIndex())));
        } else if (previous == log.baseIndex()) {
            beginSnapshot(previous);
        }
    }

    /**
     * S9. A node weighs a copy before it takes it, but not a log. So an empty learner is sent one even if the log reaches back to
     * the start, unless any node's slack would hold the state.
     */
    private boolean needsWeighing(AppendRejectedMessage rejection) {
        return !isVoter()
                && log.baseIndex() == 0
                && Math.max(rejection.hintIndex(), matchIndex) == 0
                && applier.checkpointBytes() > context.storage().budget().leastSlackBytes();
    }

    /** S9. The entries that would shrink its state need room too, so only a smaller copy can help it. */
    void lacksRoom(NoRoomMessage message) {
        StateMachine machine = applier.machine();
        if (state == State.SNAPSHOT || machine == null) return;
        if (!SmallerCopy.isWorthSending(message.checkpointBytes(), applier.checkpointBytes())) return;
        if (log.checkpointIndex() <= Math.max(message.commitIndex(), matchIndex))
            applier.checkpointer().request();
        else if (applier.checkpointer().ensureLean(machine)) beginSnapshot(log.checkpointIndex());
    }

    /** Meanwhile heartbeats try whether the logs match at this entry after all. */
    private void beginSnapshot(long probedIndex) {
        if (context.nowNs() - snapshotEndedNs <= settings.electionNs()) return;
        goBackTo(probedIndex);
        state = State.SNAPSHOT;
        snapshot = new SnapshotSender(
                log,
                sender,
                context.clock(),
                context.catchUp(),
                to,
                Checkpointer.withoutMargin(applier.checkpointBytes()));
    }

    void snapshotAcknowledged(InstallSnapshotAckMessage ack) {
        if (snapshot == null) return;
        snapshot.acknowledged(ack);
        // It may have had no room for a checkpoint that dates from when the state was larger.
        StateMachine machine = applier.machine();
        if (ack.nextNumber() == InstallSnapshotAckMessage.ABANDONED && machine != null)
            applier.checkpointer().ensureLean(machine);
    }

    /** Ends any snapshot. */
    void close() {
        if (snapshot == null) return;
        snapshot.close();
        snapshot = null;
        state = State.PROBE;
        snapshotEndedNs = context.nowNs();
        earnedIndex = log.lastIndex();
    }
}
