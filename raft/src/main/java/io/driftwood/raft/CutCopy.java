package io.driftwood.raft;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import org.jspecify.annotations.Nullable;

/**
 * K2. One member's state at a cut. It is an ordinary checkpoint, which begins at just that entry, and whose file is kept until it has
 * been read. So a slow reader costs no memory, and later checkpoints do not displace it.
 */
public final class CutCopy implements AutoCloseable {
    /** How far it has got. */
    public sealed interface State {}

    /** The member has not applied the cut yet. */
    public record Awaited() implements State {}

    public record Writing(long index) implements State {}

    public record Ready(StoredCheckpoint checkpoint, CheckpointReader reader) implements State {}

    /** @param why the rest of a sentence about the member */
    public record Failed(long index, String why) implements State {}

    private final RaftLog log;
    private final Applier applier;
    private final DiskBudget budget;
    private State state = new Awaited();

    /** 0 until the reader knows which cut it wants. Until then each one displaces the last. */
    private long wantedIndex;

    private boolean isClosed;

    CutCopy(RaftLog log, Applier applier, DiskBudget budget) {
        this.log = log;
        this.applier = applier;
        this.budget = budget;
        applier.checkpointer().listenForCuts(new Listener());
    }

    private final class Listener implements Checkpointer.CutListener {
        private long latestIndex;

        @Override
        public boolean wants(long index) {
            return !isClosed && index > latestIndex && (wantedIndex == 0 || index == wantedIndex);
        }

        @Override
        public void begun(long index) {
            latestIndex = index;
            become(new Writing(index));
        }

        @Override
        public void ended(@Nullable StoredCheckpoint checkpoint) {
            if (!(state instanceof Writing writing)) return;
            become(
                    checkpoint == null
                            ? new Failed(writing.index, "could not write a checkpoint. Its disk may be short of room")
                            : new Ready(checkpoint, checkpoint.read()));
        }
    }

    private void become(State next) {
        if (state instanceof Ready ready) ready.reader.close();
        state = next;
    }

    /** Of the cut with this index and term, which together name one entry. */
    public State stateOf(long index, int term) {
        wantedIndex = index;
        long takenIndex = switch (state) {
            case Awaited _ -> 0;
            case Writing writing -> writing.index;
            case Ready ready -> ready.checkpoint.index();
            case Failed failed -> failed.index;
        };
        if (takenIndex != index)
            return applier.appliedIndex() > index ? new Failed(index, "has passed the cut") : new Awaited();
        if (state instanceof Ready ready) {
            String why = fault(ready, term);
            if (why != null) become(new Failed(index, why));
        }
        return state;
    }

    private @Nullable String fault(Ready ready, int term) {
        if (LogPosition.read(Reader.of(ready.checkpoint.metadata())).term() != term)
            return "has another leader's entry in place of the cut";
        if (ready.checkpoint != log.checkpoint() && budget.pressure() == DiskBudget.Pressure.URGENT)
            return "needed the room on its disk before the copy had been read";
        return ready.reader.damage() == null ? null : "has a damaged checkpoint: " + ready.reader.damage();
    }

    @Override
    public void close() {
        isClosed = true;
        become(new Awaited());
    }
}
