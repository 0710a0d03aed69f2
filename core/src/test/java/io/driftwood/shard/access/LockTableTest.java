package io.driftwood.shard.access;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.Reader;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** With many more transactions than {@code ShardFuzzTest} has at once. */
class LockTableTest {
    private static final long SHARED = 1;
    private static final long ADDED_TO = 2;
    private static final long TABLE = 3;

    @Test
    void refusalsAndCheckpointsDependOnNeitherTheSeedNorWhatThePoolsHaveHeld() {
        var random = new SplittableRandom(1);
        var locks = new LockTable(1);
        List<TransactionId> held = new ArrayList<>();
        for (int step = 0; step < 6000; step++) {
            locks.beginEntry(10L * step);
            if (held.size() < 2 || random.nextInt(10) < (step % 2000 < 700 ? 9 : 1)) {
                held.add(new TransactionId(random.nextInt(1, 4), step));
                locks.add(transaction(held.getLast()));
            } else {
                assertNotNull(locks.release(held.remove(random.nextInt(held.size()))));
            }
            long rank = held.stream().mapToLong(TransactionId::rank).max().orElseThrow();
            assertLockedBy(rank, () -> locks.checkUnread(SHARED));
            assertLockedBy(rank, () -> locks.checkAdd(SHARED, 0, 0, new BoundedAdd(1, 0, 1)));
            assertLockedBy(rank, () -> locks.checkNoAdds(ADDED_TO, 0));
            assertLockedBy(rank, () -> locks.isWithinBounds(ADDED_TO, 0, 0, new BoundedAdd(0, 1, held.size())));
            assertLockedBy(rank, () -> locks.checkReadable(TABLE));
            TransactionId one = held.get(random.nextInt(held.size()));
            assertLockedBy(one.rank(), () -> locks.checkReadable(ownObject(one)));
            if (step % 100 == 0) assertSameWhenLoaded(locks, step);
        }
        held.forEach(locks::release);
        assertEquals(0, locks.tableBytes());
    }

    private static LockTable.Prepared transaction(TransactionId id) {
        LockList list = new LockList();
        list.addShared(SHARED, 0);
        list.addEscrow(ADDED_TO, 0, new BoundedAdd(1, 0, Long.MAX_VALUE));
        list.addOnKey(TABLE, (int) id.number(), Lock.KeyUse.WRITE);
        list.addExclusive(ownObject(id));
        var prepared = new LockTable.Prepared(list, new Effects());
        prepared.set(id, 2, 250, 0);
        return prepared;
    }

    private static long ownObject(TransactionId id) {
        return 100 + id.number();
    }

    private static void assertLockedBy(long rank, Executable call) {
        assertEquals(
                rank, Reader.of(assertThrows(RequestFailure.class, call).detail).i64());
    }

    private static void assertSameWhenLoaded(LockTable locks, long seed) {
        Writer saved = new Writer();
        locks.write(saved);
        var copy = new LockTable(seed);
        copy.read(Reader.of(saved.toArray()));
        Writer again = new Writer();
        copy.write(again);
        assertArrayEquals(saved.toArray(), again.toArray());
        assertEquals(locks.tableBytes(), copy.tableBytes());
    }
}
