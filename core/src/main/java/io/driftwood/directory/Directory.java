package io.driftwood.directory;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.raft.Group;
import io.driftwood.raft.StateMachine;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** One member of group 0. */
public final class Directory implements StateMachine {
    private final Group group;
    private final Seat seat;
    private final Ledger ledger = new Ledger();
    private @Nullable Leadership leadership;

    public Directory(Group group, Seat seat) {
        this.group = group;
        this.seat = seat;
    }

    /** Who has joined and who has expired, as this member has applied it. */
    public ExpiredPrograms programs() {
        return ledger.programs.fence();
    }

    public CycleCounts cycles() {
        return ledger.cycles();
    }

    /** This member's term as the coordinator, or null if it does not lead or is not ready to serve yet. */
    public @Nullable Leadership leadership() {
        return leadership != null && leadership.isServing() ? leadership : null;
    }

    /** Proposes what the turn has queued. */
    public void endTurn() {
        if (leadership != null) leadership.proposals.flush();
    }

    /** Whether {@link #endTurn} has something to propose, and could. */
    public boolean canPropose() {
        return leadership != null && leadership.proposals.canFlush();
    }

    @Override
    public void apply(Reader entry) {
        while (entry.hasMore()) {
            Charter before = ledger.charter();
            ledger.apply(Change.read(entry));
            if (ledger.charter() != before) seat.learn(ledger.charter());
            if (leadership != null) leadership.proposals.applied();
        }
    }

    @Override
    public void startLeading() {
        leadership = new Leadership(group, ledger, seat);
    }

    @Override
    public void stopLeading() {
        if (leadership != null) leadership.stop();
        leadership = null;
    }

    @Override
    public Checkpoint beginCheckpoint() {
        Writer state = new Writer();
        ledger.write(state);
        return new Checkpoint() {
            @Override
            public boolean writeChunk(Writer out, int targetBytes) {
                out.raw(state.array(), 0, state.length());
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
        ledger.restore(chunk);
        if (!ledger.charter().isNone()) seat.learn(ledger.charter());
    }

    @Override
    public long sizeBytes() {
        return 100L * (ledger.map().nodes().size() + ledger.programs.all().size());
    }

    @Override
    public void close() {
        stopLeading();
    }
}
