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
 * again after a heartbeat of silence, and it shares a rate with the node's other transfers. It goes before learners'
 * backlogs, since its member is sent no log meanwhile, and falls further behind.
 */
public final class SnapshotSender {
    /** How many chunks may be unacknowledged. */
    static final int WINDOW = 32;

    /** And how many bytes, but for one chunk more. A chunk may be megabytes long, and both ends hold the window. */
    private static final int WINDOW_BYTES = 1 << 20;

    /** A busy leader has few turns. With one chunk in each, a copy would go at a tenth of its pace. */
    private static final int MAX_CHUNKS_PER_TURN = 16;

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

    /** Sends what chunks it can, and says whether there were any. */
    public boolean advance() {
        if (sender.isBusy(to)) return false;
        if (clock.isTick() && clock.nowNs() - Math.max(progressNs, resentNs) >= clock.heartbeatNs()) {
            resentNs = clock.nowNs();
            for (InstallSnapshotMessage chunk : window) sender.send(to, chunk);
        }
        int sent = 0;
        while (sent < MAX_CHUNKS_PER_TURN && !sender.isBusy(to) && sendChunk()) sent++;
        return sent > 0;
    }

    private boolean sendChunk() {
        if (state != State.READING || window.size() >= WINDOW || windowBytes >= WINDOW_BYTES || !throttle.allowsFirst())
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
        throttle.spendFirst(unpackedBytes);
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
