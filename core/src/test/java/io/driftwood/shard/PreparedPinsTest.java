package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.StateMachine;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Promise 5 and G11: what TRACE does at one go for a prepared transaction that replaces an array's references. */
class PreparedPinsTest {
    /** About a millisecond's worth. */
    private static final int MAX_SORTED_AT_ONCE = 1 << 16;

    private final Rig rig = new Rig(1 << 30).onFirstProtocol();

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aFewNewReferencesAreSortedAtOnce() {
        assertEquals(100, sortedByTrace(100));
    }

    @Test
    void veryManyAreLeftToSlices() {
        long sorted = sortedByTrace(200_000);
        assertTrue(sorted <= MAX_SORTED_AT_ONCE, "TRACE compared and queued " + sorted + " references, one by one");
    }

    @Test
    void andEveryOneOfThemIsMarked() {
        sortedByTrace(1000);
        rig.restartFollower();
        rig.failOver();
        rig.otherShard.frames.clear();
        Set<Long> marked = new HashSet<>();
        while (!rig.poll().passive()) marked.addAll(rig.acknowledgeMarks());
        assertEquals(1000, marked.size());
    }

    @Test
    void andTheyDoNotStopALocalCollection() {
        rig.openShards(5);
        rig.switchTo(10);
        int width = 168_000;
        for (int transaction = 1; transaction <= 4; transaction++) {
            long array = rig.allocate(new long[width]);
            Writer prepare = new Writer();
            CommitWriter.prepare(prepare, transaction, Rig.SHARD + transaction, 8000, false);
            CommitWriter.setImage(prepare, array).i64(ObjectLayout.header(0, width, 0, 0));
            for (int slot = 0; slot < width; slot++) prepare.i64(Refs.NULL);
            rig.results(prepare);
        }
        long garbage = rig.allocate();
        rig.updateRoots(0, new long[0]);
        assertFalse(rig.follower.contains(garbage));
    }

    private long sortedByTrace(int width) {
        rig.switchTo(10);
        long array = rig.allocate(new long[width]);
        Writer prepare = CommitRequests.prepare(1, 8000);
        CommitWriter.setImage(prepare, array).i64(ObjectLayout.header(0, width, 0, 0));
        for (int slot = 0; slot < width; slot++) prepare.i64(Refs.of(Rig.OTHER_SHARD, slot, 1));
        rig.results(prepare);
        rig.barrierOn(1);
        rig.collects = false;
        rig.trace(1);
        long queued = queuedInCycle();
        rig.collects = true;
        rig.settle();
        // One that was only copied is queued a second time, when a slice sorts it.
        long sortedLater = queuedInCycle() - queued;
        return queued - sortedLater;
    }

    private long queuedInCycle() {
        var state = new ShardState(Rig.SHARD, rig.context);
        try {
            var loader = new ShardCheckpoint.Loader(state);
            StateMachine.Checkpoint checkpoint = rig.leader.beginCheckpoint();
            for (boolean more = true; more; ) {
                Writer chunk = new Writer();
                more = checkpoint.writeChunk(chunk, 1 << 20);
                loader.load(Reader.of(chunk.toArray()));
            }
            return state.collector.remoteCuts();
        } finally {
            state.sessions.close();
            state.heap.close();
        }
    }
}
