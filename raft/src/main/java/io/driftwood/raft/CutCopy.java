package io.driftwood.raft;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.KeptCuts;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import org.jspecify.annotations.Nullable;

/**
 * K2, K3. One member's state at a cut. It is an ordinary checkpoint, which begins at just that entry, and whose file is kept until this
 * is closed. So a slow reader costs no memory, and neither later checkpoints nor a restart displace it.
 */
public final class CutCopy implements AutoCloseable {
    /** How far it has got. */
    public sealed interface State {}

    /** The member has not applied the cut yet. */
    public record Awaited() implements State {}

    public record Writing() implements State {}

    public record Ready(StoredCheckpoint checkpoint) implements State {}

    /** @param why the rest of a sentence about the member */
    public record Failed(String why) implements State {}

    private final int group;
    private final long token;
    private final @Nullable Member member;
    private final Storage storage;
    private State state = new Awaited();

    /** The cut that the state is of, or 0. */
    private long takenIndex;

    /** 0 until the reader knows which cut it wants. Until then each one displaces the last. */
    private long wantedIndex;

    private boolean isClosed;

    CutCopy(int group, long token, @Nullable Member member, Storage storage) {
        this.group = group;
        this.token = token;
        this.member = member;
        this.storage = storage;
        if (member != null) member.applier().checkpointer().listenForCuts(new Listener());
    }

    /** After a restart. A checkpoint that was not finished is begun again as the member's replay passes the cut. */
    static CutCopy resume(KeptCuts.Cut kept, @Nullable Member member, Storage storage) {
        var copy = new CutCopy(kept.group(), kept.token(), member, storage);
        copy.wantedIndex = kept.index();
        StoredCheckpoint found = kept.checkpoint() == null ? copy.current() : kept.checkpoint();
        if (found != null && found.index() == kept.index()) copy.become(kept.index(), new Ready(found));
        return copy;
    }

    public int group() {
        return group;
    }

    public long token() {
        return token;
    }

    private final class Listener implements Checkpointer.CutListener {
        @Override
        public boolean wants(long index) {
            return !isClosed && index > takenIndex && (wantedIndex == 0 || index == wantedIndex);
        }

        @Override
        public void begun(long index) {
            become(index, new Writing());
        }

        @Override
        public void ended(@Nullable StoredCheckpoint checkpoint) {
            if (!(state instanceof Writing)) return;
            become(
                    takenIndex,
                    checkpoint == null
                            ? new Failed("could not write a checkpoint. Its disk may be short of room")
                            : new Ready(checkpoint));
        }
    }

    private void become(long index, State next) {
        takenIndex = index;
        state = next;
        keep(index, next instanceof Ready ready ? ready.checkpoint : null);
    }

    private void keep(long index, @Nullable StoredCheckpoint checkpoint) {
        storage.cuts().keep(new KeptCuts.Cut(group, token, index, checkpoint));
    }

    /** Of the cut with this index and term, which together name one entry. */
    public State stateOf(long index, int term) {
        wantedIndex = index;
        if (takenIndex != index) {
            if (member == null || member.applier().appliedIndex() > index) return new Failed("has passed the cut");
            state = new Awaited();
            takenIndex = 0;
            keep(index, null);
        } else if (state instanceof Ready ready) {
            String why = fault(ready.checkpoint, term);
            if (why != null) become(index, new Failed(why));
        }
        return state;
    }

    private @Nullable String fault(StoredCheckpoint checkpoint, int term) {
        if (LogPosition.read(Reader.of(checkpoint.metadata())).term() != term)
            return "has another leader's entry in place of the cut";
        if (checkpoint != current() && storage.budget().pressure() == DiskBudget.Pressure.URGENT)
            return "needed the room on its disk before the copy had been read";
        return null;
    }

    private @Nullable StoredCheckpoint current() {
        return member == null ? null : member.log().checkpoint();
    }

    @Override
    public void close() {
        isClosed = true;
        state = new Awaited();
        storage.cuts().forget(group);
    }
}
