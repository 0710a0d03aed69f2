package io.driftwood.raft.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.Packed;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftLogTest {
    @Test
    void anEntryThatIsRepeatedOnItsWayToTheDiskIsDurableWhenItsFirstCopyIs() {
        var loop = new SteppedLoop(0);
        Storage storage = Storage.open(new MemoryDisk(loop), loop, StorageSettings.SMALL);
        var log = new RaftLog(1, storage, new EntryCache(1024));
        log.raiseTerm(1);
        log.append(1, 1, 0, new byte[1], 0, 1);
        long firstCopy = storage.position();
        storage.flush();
        log.repeat(List.of(new Packed().plain(new byte[1], 0, 1)));
        // Nothing flushes the second copy.
        loop.run(1_000_000_000, () -> {});
        assertTrue(storage.durable() >= firstCopy && storage.durable() < storage.position());
        assertEquals(1, log.durableIndex());
    }

    /** R4. A mark says that nothing has been lost since its identity began. */
    @Test
    void aCopyThatIsSetAsideLosesItsEarlierMarks() {
        var loop = new SteppedLoop(0);
        var log = new RaftLog(1, Storage.open(new MemoryDisk(loop), loop, StorageSettings.SMALL), new EntryCache(1024));
        log.keepFor(7);
        log.raiseTerm(1);
        log.append(1, 1, 0, new byte[1], 0, 1);
        log.keepFor(8);
        log.setAsideAsLost("it is damaged", 9);
        assertEquals(List.of(9L), log.refillingFor());
    }
}
