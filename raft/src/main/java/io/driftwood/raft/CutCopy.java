package io.driftwood.raft;

import io.driftwood.raft.log.LogPosition;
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
    public static final long REVIEW_NS = 100_000_000;

    /** A log has no room for a moment after each checkpoint, until it is trimmed. */
    private static final int MAX_REVIEWS_IN_THE_WAY = 5;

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

    private int reviewsInTheWay;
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
        } else if (state instanceof Ready ready && termOf(ready.checkpoint) != term) {
            become(index, new Failed("has another leader's entry in place of the cut"));
        }
        return state;
    }

    private static int termOf(StoredCheckpoint checkpoint) {
        return LogPosition.read(Reader.of(checkpoint.metadata())).term();
    }

    /**
     * S9. Gives the file up if the log has had no room for some time, and says whether it has. Call it each {@link #REVIEW_NS}, whether or
     * not anybody is reading. Its reader must then be closed.
     */
    public boolean makeWayForLog() {
        boolean isInTheWay = state instanceof Ready ready
                && ready.checkpoint != current()
                && storage.budget().logRoomBytes() <= 0;
        reviewsInTheWay = isInTheWay ? reviewsInTheWay + 1 : 0;
        if (reviewsInTheWay <= MAX_REVIEWS_IN_THE_WAY) return false;
        become(
                takenIndex,
                new Failed("needed the room on its disk before the copy had been read."
                        + " Give it more `disk`, or back up over a faster link"));
        return true;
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
