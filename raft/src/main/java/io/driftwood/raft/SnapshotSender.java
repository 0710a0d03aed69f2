package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;

/** Streams a leader's checkpoint to a member that its log no longer reaches (R3). */
final class SnapshotSender {
    /** How many chunks may be unacknowledged. */
    static final int WINDOW = 32;

    private record Chunk(int number, boolean last, byte[] bytes) {}

    private final Member member;
    private final RaftContext context;
    private final Identity to;
    private final long id;
    private final long index;
    private final CheckpointReader reader;
    private final ArrayDeque<Chunk> window = new ArrayDeque<>();
    private int nextNumber;
    private boolean allRead;
    private boolean refused;
    private long progressNs;
    private long resentNs;

    SnapshotSender(Member member, Identity to, long id, StoredCheckpoint checkpoint) {
        this.member = member;
        this.to = to;
        this.id = id;
        context = member.context();
        index = checkpoint.index();
        reader = checkpoint.read();
        progressNs = context.nowNs();
        add(checkpoint.metadata(), false);
    }

    long index() {
        return index;
    }

    /** Whether the member has installed it, or has given up, or has gone quiet. */
    boolean isOver() {
        long patienceNs = 20 * context.settings().electionNs();
        return refused || (allRead && window.isEmpty()) || context.pacer().silenceNs(progressNs) > patienceNs;
    }

    boolean advance() {
        if (context.post().isBusy(to.node())) return false;
        long quietNs = context.nowNs() - Math.max(progressNs, resentNs);
        if (context.pacer().isTick() && quietNs >= context.settings().heartbeatNs()) {
            resentNs = context.nowNs();
            window.forEach(this::send);
        }
        if (allRead || window.size() >= WINDOW || !context.copies().allows()) return false;
        Reader chunk = reader.poll();
        String damage = reader.damage();
        if (chunk != null) {
            add(chunk.rest(), false);
        } else if (damage != null) {
            member.log().damaged(damage);
        } else if (reader.isDone()) {
            add(new byte[0], true);
            allRead = true;
        }
        return chunk != null;
    }

    private void add(byte[] bytes, boolean last) {
        Chunk chunk = new Chunk(nextNumber++, last, bytes);
        window.addLast(chunk);
        context.copies().spend(bytes.length);
        send(chunk);
    }

    private void send(Chunk chunk) {
        member.frame(RaftMessageType.INSTALL_SNAPSHOT, to)
                .i64(id)
                .i32(chunk.number)
                .bool(chunk.last)
                .bytes(chunk.bytes);
        context.post().send();
    }

    void taken(long copy, int next) {
        if (copy != id) return;
        if (next < 0) refused = true;
        while (!window.isEmpty() && window.getFirst().number < next) {
            window.removeFirst();
            progressNs = context.nowNs();
        }
    }

    void close() {
        reader.close();
    }
}
