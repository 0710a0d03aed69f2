package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.InstallSnapshotMessage;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.microraft.Consensus;
import io.driftwood.raft.pacing.TurnClock;
import io.driftwood.raft.snapshot.SnapshotReceiver;
import io.driftwood.raft.snapshot.SnapshotSender;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.StoredCheckpoint;
import org.jspecify.annotations.Nullable;

/**
 * The role of a voter or learner that does not lead. It installs snapshots, and a voter campaigns when its leader falls
 * silent. Raft's candidates are followers here: {@link Consensus} counts their votes, and nothing else about them differs.
 */
final class Follower implements Role, SnapshotReceiver.Host {
    private final MemberContext member;
    private final RaftLog log;
    private final RaftPeer peer;
    private @Nullable SnapshotReceiver snapshot;
    private long chunkNs;
    private long refusedBytes;

    Follower(MemberContext member, RaftPeer peer) {
        this.member = member;
        this.peer = peer;
        log = member.log();
    }

    @Override
    public RaftPeer peer() {
        return peer;
    }

    boolean isCaughtUp() {
        return peer.timer().leader() != null
                && log.commitIndex() >= Math.max(peer.recentLeaderCommitIndex(), log.configurationIndex())
                && log.durableIndex() >= log.configurationIndex();
    }

    void receiveSnapshot(RaftHeader header, InstallSnapshotMessage chunk) {
        if (header.term() != log.term()) return;
        peer.timer().heard(header.from());
        if (snapshot == null || snapshot.term() != header.term() || snapshot.transfer() < chunk.transfer()) {
            // Each try would leave more pages waiting in memory for the disk.
            if (member.context().storage().isStalled()) return;
            closeSnapshot();
            snapshot = new SnapshotReceiver(log, member.sender(), header, chunk.transfer(), this);
        }
        if (snapshot.transfer() != chunk.transfer()) return;
        chunkNs = member.context().nowNs();
        snapshot.receive(chunk);
    }

    private boolean isSnapshotForsaken(SnapshotReceiver receiver) {
        TurnClock clock = member.context().clock();
        return receiver.incomingBytes() > 0
                && clock.silenceNs(chunkNs) > SnapshotSender.PATIENCE_ELECTIONS * clock.electionNs();
    }

    @Override
    public boolean admits(long copyBytes) {
        DiskBudget budget = member.context().storage().budget();
        // A new member can go elsewhere, so it is refused unless it fits as it will be counted once it is loaded.
        long countedBytes = log.lastIndex() == 0 ? Checkpointer.withMargin(copyBytes) : copyBytes;
        boolean fits = budget.admitCopy(member.applier().checkpointBytes(), countedBytes);
        if (!fits && refusedBytes == 0) member.note("has no room yet for a copy of " + copyBytes + " bytes");
        refusedBytes = fits ? 0 : copyBytes;
        return fits;
    }

    /** A copy that is waiting counts in the reserve, so the log is trimmed for it. One that would make room is worth a try. */
    @Override
    public boolean mayBegin(long copyBytes) {
        DiskBudget budget = member.context().storage().budget();
        Applier applier = member.applier();
        boolean isSmaller = copyBytes < Math.min(applier.checkpointer().currentBytes(), applier.checkpointBytes());
        return isSmaller ? budget.mayBeginCheckpoint(copyBytes) : budget.hasRoomForFile(copyBytes);
    }

    /** The size of a copy that it needs and has no room for, or 0. */
    long refusedBytes() {
        return refusedBytes;
    }

    long incomingBytes() {
        return snapshot == null ? 0 : snapshot.incomingBytes();
    }

    @Override
    public void install(StoredCheckpoint checkpoint) {
        check(!peer.consensus().isLeader(), "a leader's log is never replaced");
        long index = checkpoint.index();
        if (index <= log.commitIndex()) {
            checkpoint.discard();
            return;
        }
        if (index <= log.lastIndex() && log.termAt(index) == checkpoint.term()) {
            // The entries after it may have been acknowledged, and must stay (R1).
            checkpoint.discard();
            log.commit(index);
        } else {
            member.note("installs a copy of " + checkpoint.bytes() + " bytes, as of entry " + index);
            member.applier().close();
            log.resetTo(checkpoint);
        }
        peer.consensus().reload();
    }

    @Override
    public boolean endTurn() {
        // S9. Half a copy that nobody will finish must not keep its room.
        if (snapshot != null && (snapshot.term() != log.term() || isSnapshotForsaken(snapshot))) closeSnapshot();
        // A leader with a longer log may have made the copy needless.
        if (refusedBytes > 0 && isCaughtUp()) refusedBytes = 0;
        // It does not campaign while its last term is still on its way to the disk: a slow disk would never win.
        if (peer.timer().isDue() && member.isVoter() && log.isDurable()) {
            peer.timer().campaigned();
            peer.consensus().campaign();
        }
        return snapshot != null && snapshot.advance();
    }

    private void closeSnapshot() {
        if (snapshot != null) snapshot.close();
        snapshot = null;
    }

    @Override
    public void stop() {
        closeSnapshot();
    }
}
