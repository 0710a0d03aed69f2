package io.driftwood.raft.microraft;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.RaftLog;
import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that MicroRaft sees of the world: it runs only when called, and its clock moves only when we say so. */
final class MicroRaftRuntime implements RaftNodeExecutor, Transport, RaftStore, StateMachine {
    private static final long AGES_MS = TimeUnit.HOURS.toMillis(1);

    private static final int MAX_REUSED = 4096;

    private final RaftLog log;
    private final ArrayDeque<MicroRaftEntry> stored = new ArrayDeque<>();
    private BiConsumer<Identity, RaftMessage> out = (to, message) -> {};
    private long clockMs = AGES_MS;
    private @Nullable Throwable failure;

    MicroRaftRuntime(RaftLog log) {
        this.log = log;
    }

    void connect(BiConsumer<Identity, RaftMessage> out) {
        this.out = out;
    }

    void rethrow() {
        if (failure != null) throw new AssertionError("a failure inside MicroRaft", failure);
    }

    void outwaitLeader() {
        clockMs += AGES_MS;
    }

    long clockMs() {
        return clockMs;
    }

    Clock clock() {
        return new Clock() {
            @Override
            public long millis() {
                return clockMs;
            }

            @Override
            public Instant instant() {
                return Instant.ofEpochMilli(clockMs);
            }

            @Override
            public ZoneId getZone() {
                return ZoneOffset.UTC;
            }

            @Override
            public Clock withZone(ZoneId zone) {
                return this;
            }
        };
    }

    @Override
    public void execute(Runnable task) {
        try {
            task.run();
        } catch (Throwable thrown) {
            failure = thrown;
        }
    }

    /** Only its flush task comes here, which would count the leader's copy before the disk has it (R1). */
    @Override
    public void submit(Runnable task) {}

    /** Its timers count in whole seconds. The roles have their own. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {}

    @Override
    public void send(RaftEndpoint to, RaftMessage message) {
        try {
            out.accept(((MicroRaftEndpoint) to).identity(), message);
        } catch (Throwable thrown) {
            failure = thrown;
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    /** The vote is not stored, since the identity that cast it does not survive a restart (R4). */
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        execute(() -> log.raiseTerm(Terms.of(Terms.epoch(log.term()), state.getTerm())));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (int i = 0; i < entries.size(); i++) {
            var entry = (MicroRaftEntry) entries.get(i);
            entry.storeIn(log);
            if (stored.size() < MAX_REUSED) stored.addLast(entry);
        }
    }

    /** An entry to fill in: one that MicroRaft has forgotten, if there is any. */
    MicroRaftEntry spareEntry(io.microraft.impl.log.RaftLog window) {
        MicroRaftEntry oldest = stored.peekFirst();
        boolean isForgotten = oldest != null
                && oldest.getIndex() < window.snapshotIndex()
                && !window.containsLogEntry(oldest.getIndex());
        return isForgotten ? stored.removeFirst() : new MicroRaftEntry();
    }

    /** It truncates only to append, and an append replaces whatever is in its way. */
    @Override
    public void truncateLogEntriesFrom(long index) {}

    /** Returns at once. What must wait for the disk is held back by the caller. */
    @Override
    public void flush() {}

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int count) {}

    /** The caller applies entries, in slices, and where a failure is not swallowed. */
    @Override
    public @Nullable Object runOperation(long index, Object operation) {
        return null;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {}

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    /** The leader appends the first entry of a term itself. */
    @Override
    public @Nullable Object getNewTermOperation() {
        return null;
    }
}
