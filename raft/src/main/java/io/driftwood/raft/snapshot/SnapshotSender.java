package io.driftwood.raft.snapshot;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.InstallSnapshotAckMessage;
import io.driftwood.raft.message.InstallSnapshotMessage;
import io.driftwood.raft.message.MemberSender;
import io.driftwood.raft.pacing.Throttle;
import io.driftwood.raft.pacing.TurnClock;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.Packed;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.Objects;

/**
 * InstallSnapshot, on the leader (thesis 5.1). Unlike the thesis it keeps a window of chunks in flight, which it sends
 * again after a heartbeat of silence, and it shares a rate with the node's other transfers.
 */
public final class SnapshotSender {
    /** How many chunks may be unacknowledged. */
    static final int WINDOW = 32;

    /** And how many bytes, but for one chunk more. A chunk may be megabytes long, and both ends hold the window. */
    private static final int WINDOW_BYTES = 1 << 20;

    /** How long either end waits for the other. */
    public static final int PATIENCE_ELECTIONS = 20;

    private enum State {
        READING,
        ALL_SENT,
        /** By the receiver, or because the checkpoint is damaged and must be written again. */
        ABANDONED
    }

    private final MemberSender sender;
    private final TurnClock clock;
    private final Throttle throttle;
    private final Identity to;
    private final long transfer;
    private final long index;
    private final StoredCheckpoint checkpoint;
    private final CheckpointReader reader;
    private final ArrayDeque<InstallSnapshotMessage> window = new ArrayDeque<>();
    private State state = State.READING;
    private int nextNumber;
    private int windowBytes;
    private long progressNs;
    private long resentNs;

    /**
     * Starts sending the log's checkpoint.
     *
     * @param stateBytes what one would take now. The member needs room for that, since the entries in between will follow (S9)
     */
    public SnapshotSender(
            RaftLog log, MemberSender sender, TurnClock clock, Throttle throttle, Identity to, long stateBytes) {
        this.sender = sender;
        this.clock = clock;
        this.throttle = throttle;
        this.to = to;
        checkpoint = Objects.requireNonNull(log.checkpoint());
        transfer = clock.nowNs();
        index = checkpoint.index();
        reader = checkpoint.read();
        progressNs = clock.nowNs();
        byte[] position = checkpoint.metadata();
        byte[] opening = new Writer()
                .raw(position, 0, position.length)
                .i64(Math.max(checkpoint.unpackedBytes(), stateBytes))
                .toArray();
        add(opening, opening.length, false);
    }

    public long index() {
        return index;
    }

    /** Whether the member has installed it, or has given up, or has gone quiet. */
    public boolean isOver() {
        return state == State.ABANDONED
                || (state == State.ALL_SENT && window.isEmpty())
                || clock.silenceNs(progressNs) > PATIENCE_ELECTIONS * clock.electionNs();
    }

    /** Whether the member has taken nothing for an election timeout. */
    public boolean isStuck() {
        return clock.silenceNs(progressNs) > clock.electionNs();
    }

    /** Sends a chunk if it can, and says whether it did. */
    public boolean advance() {
        if (sender.isBusy(to)) return false;
        if (clock.isTick() && clock.nowNs() - Math.max(progressNs, resentNs) >= clock.heartbeatNs()) {
            resentNs = clock.nowNs();
            for (InstallSnapshotMessage chunk : window) sender.send(to, chunk);
        }
        if (state != State.READING || window.size() >= WINDOW || windowBytes >= WINDOW_BYTES || !throttle.allows())
            return false;
        Packed chunk = reader.pollPacked();
        String damage = reader.damage();
        if (chunk != null) {
            add(chunk.copyOfStored(), chunk.unpackedBytes(), false);
        } else if (damage != null) {
            checkpoint.damaged(damage);
            state = State.ABANDONED;
        } else if (reader.isDone()) {
            add(new byte[0], 0, true);
            state = State.ALL_SENT;
        }
        return chunk != null;
    }

    private void add(byte[] bytes, int unpackedBytes, boolean isLast) {
        var chunk = new InstallSnapshotMessage(transfer, nextNumber++, isLast, unpackedBytes, bytes);
        window.addLast(chunk);
        windowBytes += unpackedBytes;
        throttle.spend(unpackedBytes);
        sender.send(to, chunk);
    }

    public void acknowledged(InstallSnapshotAckMessage ack) {
        if (ack.transfer() != transfer) return;
        if (ack.nextNumber() < 0) state = State.ABANDONED;
        while (!window.isEmpty() && window.getFirst().number() < ack.nextNumber()) {
            windowBytes -= window.removeFirst().unpackedBytes();
            progressNs = clock.nowNs();
        }
    }

    public void close() {
        reader.close();
    }
}
