package io.driftwood.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The one sequence of entries that every member must apply, and state machines that check themselves against it. */
final class History {
    /** By count. */
    private final Map<Long, Long> digests = new HashMap<>();

    private long leadingTerm;
    long acknowledged;
    long reads;
    int restores;
    int openMachines;

    /** A machine stops in the middle of any entry that is longer. */
    int sliceBytes = Integer.MAX_VALUE;

    /** How much larger a machine says that each entry has made it. */
    int bytesPerEntry;

    /** What every unfinished checkpoint says that it has copied on write. */
    int backlogBytes;

    /** A machine whose checkpoints are far behind, and never end. */
    @Nullable
    Machine stalled;

    /** How many a checkpoint has. Change it only before the first. */
    int chunks = 12;

    /** Whether the machines that are opened from now on let a follower work on another thread. */
    boolean allowsOffload;

    int appliedUnderCheckpoints;
    int interruptions;
    int checkpoints;

    /** Takes the group's word for its past, which lets two pasts be made. */
    void forget() {
        digests.clear();
        acknowledged = 0;
        leadingTerm = 0;
    }

    final class Machine implements StateMachine {
        private final Group group;
        private final LongPredicate hasTimeUntil;
        private long digest;
        private int restored;
        private boolean leading;
        private int begunBytes;
        private boolean isInCheckpoint;
        long count;
        int copiedChunks;

        Machine(Group group, LongPredicate hasTimeUntil) {
            this.hasTimeUntil = hasTimeUntil;
            this.group = group;
            openMachines++;
        }

        void read() {
            long required = acknowledged;
            group.confirm(() -> {
                assertTrue(leading && count >= required, "R2: a confirmed read sees every acknowledged write");
                reads++;
            });
        }

        @Override
        public boolean applyUntil(Reader entry, long deadlineNs) {
            if (!hasTimeUntil.test(deadlineNs)) return false;
            if (entry.remaining() - begunBytes <= sliceBytes) return StateMachine.super.applyUntil(entry, deadlineNs);
            entry.skip(begunBytes);
            for (int i = 0; i < sliceBytes; i++, begunBytes++) digest = 31 * digest + entry.u8();
            interruptions++;
            return false;
        }

        @Override
        public void apply(Reader entry) {
            entry.skip(begunBytes);
            begunBytes = 0;
            assertTrue(restored == 0 || restored == chunks, "nothing is applied to half a checkpoint");
            while (entry.hasMore()) digest = 31 * digest + entry.u8();
            long first = digests.computeIfAbsent(++count, _ -> digest);
            assertEquals(
                    first,
                    digest,
                    () -> "R1: all members apply the same entries, but not " + ((Member) group).status());
            if (isInCheckpoint) appliedUnderCheckpoints++;
            if (leading) acknowledged = Math.max(acknowledged, count);
        }

        @Override
        public boolean allowsOffload() {
            return allowsOffload;
        }

        @Override
        public void startLeading() {
            assertTrue(group.isLeading() && !leading);
            // A leader that was paused may start after its successor, and is then stopped by R2.
            assertTrue(group.term() != leadingTerm, "a term has one leader");
            assertTrue(group.term() < leadingTerm || count >= acknowledged, "R1: a new leader has every write");
            leadingTerm = Math.max(leadingTerm, group.term());
            leading = true;
        }

        @Override
        public void stopLeading() {
            assertTrue(leading && !group.isLeading());
            leading = false;
        }

        @Override
        public Checkpoint beginCheckpoint() {
            assertEquals(0, begunBytes, "M4: a checkpoint is of whole entries");
            checkpoints++;
            isInCheckpoint = true;
            long[] state = {count, digest};
            return new Checkpoint() {
                private int written;

                @Override
                public boolean writeChunk(Writer out, int targetBytes) {
                    copiedChunks++;
                    out.i32(written).longs(state).reserve(300);
                    isInCheckpoint = ++written < chunks || stalled == Machine.this;
                    return isInCheckpoint;
                }

                @Override
                public int backlogBytes() {
                    return stalled == Machine.this ? Integer.MAX_VALUE : backlogBytes;
                }

                @Override
                public void abandon() {}
            };
        }

        @Override
        public void restore(Reader chunk) {
            assertEquals(restored++, chunk.i32());
            long[] state = chunk.longs();
            count = state[0];
            digest = state[1];
            if (restored == chunks) restores++;
        }

        @Override
        public long sizeBytes() {
            return 4000 + bytesPerEntry * count;
        }

        @Override
        public void close() {
            assertTrue(!leading, "it stops leading before it is closed");
            openMachines--;
        }
    }
}
