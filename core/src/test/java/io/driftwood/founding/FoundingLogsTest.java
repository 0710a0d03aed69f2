package io.driftwood.founding;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Lineage;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.EntryTag;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What becomes of node 2's copy, which has five committed entries of term 2, when node 1's is chosen. */
class FoundingLogsTest {
    private static final int ENTRIES = 5;
    private static final ClusterMap FORMER = new ClusterMap(
            77,
            9,
            List.of(new NodeEntry(1, "n1:1", "h1"), new NodeEntry(2, "n2:1", "h2")),
            new int[] {1, 2},
            List.of(new ShardEntry(1, new int[] {1, 2}, true, 9)),
            1);

    private static RaftLog besideOneThatEndsAt(long index, int term, Lineage lineage) {
        var loop = new SteppedLoop(0);
        Storage storage = Storage.open(new MemoryDisk(loop), loop, StorageSettings.SMALL);
        var log = new RaftLog(1, storage, new EntryCache(1024));
        log.raiseTerm(2);
        for (int i = 1; i <= ENTRIES; i++) log.append(i, 2, EntryTag.of(EntryTag.COMMAND, 0), new byte[1], 0, 1);
        List<ShardCopy> copies = List.of(
                new ShardCopy(1, 1, new LogPosition(index, term, Configuration.NONE.withLineage(lineage))),
                new ShardCopy(1, 2, log.positionAt(ENTRIES)));
        log.handBack();
        FoundingPlan plan = FoundingPlan.draw(
                "new", FORMER, Set.of(), copies, Set.of(), FoundingPlan.OtherCopies.KEEP, new SplittableRandom(1));
        FoundingLogs.prepare(plan, storage, 2, _ -> true);
        return new RaftLog(1, storage, new EntryCache(1024));
    }

    private static Lineage recoveredAt(long... indexes) {
        Lineage lineage = Lineage.NONE;
        for (long index : indexes) lineage = lineage.after(new Lineage.Recovery(index, 7));
        return lineage.abridged();
    }

    @Test
    void theSameLogIsFoundedOnToo() {
        RaftLog log = besideOneThatEndsAt(ENTRIES, 2, Lineage.NONE);
        assertTrue(log.isWhole());
        assertEquals(ENTRIES + 1, log.configurationIndex());
    }

    @Test
    void anEarlierLogStaysButIsNotWhole() {
        RaftLog log = besideOneThatEndsAt(9, 3, recoveredAt(7));
        assertEquals(ENTRIES, log.lastIndex());
        assertFalse(log.isWhole());
        assertNull(log.whySetAside());
    }

    @Test
    void oneThatMayBeOfAnotherPastIsSetAside() {
        for (RaftLog log : List.of(
                besideOneThatEndsAt(ENTRIES, 2, recoveredAt(3)),
                besideOneThatEndsAt(4, 3, Lineage.NONE),
                besideOneThatEndsAt(20, 6, recoveredAt(3, 10, 11, 12)))) {
            assertTrue(log.isEmpty());
            assertNotNull(log.whySetAside());
        }
    }
}
