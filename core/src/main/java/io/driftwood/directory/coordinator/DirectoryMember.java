package io.driftwood.directory.coordinator;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.CycleCounts;
import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectoryState;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.raft.Group;
import io.driftwood.raft.StateMachine;
import io.driftwood.wire.FoundingProgress;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** The state machine of group 0. While this member leads, it has a {@link Coordinator}. */
public final class DirectoryMember implements StateMachine {
    private final Group group;
    private final DirectoryHost host;
    private final DirectoryState state = new DirectoryState();
    private @Nullable Coordinator coordinator;

    public DirectoryMember(Group group, DirectoryHost host) {
        this.group = group;
        this.host = host;
    }

    /** Who has joined and who has expired, as this member has applied it. */
    public ExpiredPrograms programs() {
        return state.programs.fence();
    }

    public FoundingProgress founding() {
        return state.founding();
    }

    public CycleCounts cycles() {
        return state.cycles();
    }

    /** This member's term as the coordinator, or null if it does not lead or is not ready to serve yet. */
    public @Nullable Coordinator coordinator() {
        return coordinator != null && coordinator.isServing() ? coordinator : null;
    }

    /** Proposes what the turn has queued. */
    public void endTurn() {
        if (coordinator != null) coordinator.proposals.flush();
    }

    /** Whether {@link #endTurn} has something to propose, and could. */
    public boolean canPropose() {
        return coordinator != null && coordinator.proposals.canFlush();
    }

    @Override
    public void apply(Reader entry) {
        while (entry.hasMore()) {
            ClusterIdentity before = state.identity();
            state.apply(DirectoryRecord.read(entry));
            if (state.identity() != before) host.learn(state.identity());
            if (coordinator != null) coordinator.proposals.applied();
        }
    }

    /** No objects are "on" the directory's leader, and a new one starts the collector's cycle again. */
    @Override
    public boolean prefersFirstNode() {
        return false;
    }

    @Override
    public void startLeading() {
        coordinator = new Coordinator(group, state, host);
    }

    @Override
    public void stopLeading() {
        if (coordinator != null) coordinator.stop();
        coordinator = null;
    }

    @Override
    public Checkpoint beginCheckpoint() {
        Writer image = new Writer();
        state.write(image);
        return new Checkpoint() {
            @Override
            public boolean writeChunk(Writer out, int targetBytes) {
                out.raw(image.array(), 0, image.length());
                return false;
            }

            @Override
            public int backlogBytes() {
                return 0;
            }

            @Override
            public void abandon() {}
        };
    }

    @Override
    public void restore(Reader chunk) {
        state.restore(chunk);
        if (!state.identity().isNone()) host.learn(state.identity());
    }

    @Override
    public long sizeBytes() {
        return 100L * (state.map().nodes().size() + state.programs.all().size());
    }

    @Override
    public void close() {
        stopLeading();
    }
}
