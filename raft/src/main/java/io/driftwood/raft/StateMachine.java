package io.driftwood.raft;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** What a group replicates. It is never called on two threads at once. */
public interface StateMachine {
    /** Applies a committed entry, in log order. The bytes are lent until this returns. It may propose. */
    void apply(Reader entry);

    /**
     * As {@link #apply}, but it may stop at any point after the deadline, and then returns false. It is given the same
     * entry next, by either method, and goes on from there. No checkpoint begins in between.
     */
    default boolean applyUntil(Reader entry, long deadlineNs) {
        apply(entry);
        return true;
    }

    /**
     * Whether a follower may load a checkpoint and apply entries late, and on another thread. Meanwhile the loop asks only for its sizes.
     */
    default boolean allowsOffload() {
        return false;
    }

    /** Does a slice of housekeeping that changes nothing replicated, and says whether it did. */
    default boolean tidy() {
        return false;
    }

    /** Whether the first node of the placement should be handed the lead now, if it can take it. If not, any of its nodes is as good. */
    default boolean prefersFirstNode() {
        return true;
    }

    /** This member leads, and has applied every entry of earlier terms and none of its own. */
    void startLeading();

    /** It no longer does. What it proposed may yet be applied, and what it asked to have confirmed never will be. */
    void stopLeading();

    /**
     * Starts a checkpoint of the state as it is now, abandoning any unfinished one. Entries go on being applied while
     * it is written.
     */
    Checkpoint beginCheckpoint();

    /**
     * Loads the next chunk of a checkpoint into a machine that has applied nothing. To install a checkpoint over
     * existing state, load it into a new machine and close the old one.
     */
    void restore(Reader chunk);

    /** Roughly how large a checkpoint would be, but for {@link #unlimitedBytes}. {@link Group#stateLimitBytes} bounds it. */
    long sizeBytes();

    /** S9. What a checkpoint would have besides: the part of the state that no limit counts. */
    default long unlimitedBytes() {
        return 0;
    }

    /** Gives back its memory, and that of any unfinished checkpoint. Nothing is called afterwards. */
    void close();

    /** A copy of the state at one instant, handed over in chunks. */
    interface Checkpoint {
        /**
         * Appends the next chunk, a slice of work that is about {@code targetBytes} long and at most 4 MiB. The same
         * chunks, in the same order, go to {@link #restore}.
         *
         * @return false if that was the last
         */
        boolean writeChunk(Writer out, int targetBytes);

        /** Bytes that were copied because they were about to change, and wait in memory. Hurry when this is high. */
        int backlogBytes();

        void abandon();
    }
}
