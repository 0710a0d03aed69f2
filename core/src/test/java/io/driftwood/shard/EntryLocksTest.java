package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X12: transactions that share one table. {@link ShardFuzzTest} mixes them with everything else. */
class EntryLocksTest {
    private static final ModelObject EMPTY =
            new ModelObject(3, List.of(), List.of(7L), List.of(new byte[] {0}, new byte[] {1}));

    private final Rig rig = new Rig(1 << 30);
    private final long table =
            rig.results(EMPTY.write(new Writer().code(Op.ALLOCATE))).i64();

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void eachDecisionFindsItsKeyWhereverOthersHaveMovedIt() {
        rig.results(put(new Writer(), key(5), Rig.REMOTE));
        rig.results(put(new Writer(), key(6), Rig.REMOTE));
        rig.results(put(CommitRequests.prepare(1), key(5), table));
        rig.results(put(CommitRequests.prepare(2), key(6), Refs.NULL));
        rig.results(put(CommitRequests.prepare(3), key(3), Rig.REMOTE));
        rig.results(put(CommitRequests.prepare(4), key(4), Rig.REMOTE));
        rig.results(put(new Writer(), key(1), Rig.REMOTE));
        rig.results(put(CommitRequests.commit(), key(2), Rig.REMOTE));
        rig.results(CommitRequests.abort(4));
        for (long transaction : new long[] {3, 1, 2}) commit(transaction);

        long[] values = {Rig.REMOTE, Rig.REMOTE, Rig.REMOTE, Refs.NULL, table, Refs.NULL};
        for (int i = 0; i < values.length; i++) rig.results(expect(new Writer(), key(i + 1), values[i]));
    }

    @Test
    void aWrittenKeyHoldsUpItsOwnUsersAndThoseOfTheWholeTable() {
        rig.results(put(CommitRequests.prepare(1), key(1), Rig.REMOTE));
        rig.results(expect(new Writer(), key(2), Refs.NULL));
        assertLocked(expect(new Writer(), key(1), Refs.NULL));
        assertLocked(new Writer().code(Op.READ).i64(table));
        assertWritersWait();
    }

    @Test
    void aKeyThatWasReadHoldsUpOnlyWriters() {
        rig.results(expect(CommitRequests.prepare(1), key(1), Refs.NULL));
        rig.results(new Writer().code(Op.READ).i64(table));
        rig.results(put(new Writer(), key(2), Rig.REMOTE));
        assertWritersWait();
    }

    @Test
    void noKeyEntersATableThatWasReadWhole() {
        rig.results(EMPTY.write(CommitRequests.prepare(1).code(Op.EXPECT_IMAGE).i64(table)));
        assertWritersWait();
    }

    @Test
    void eachPendingInsertionKeepsItsPlace() {
        for (int i = 1; i <= TableLayout.MAX_ENTRIES; i++)
            rig.results(put(CommitRequests.prepare(i), key(i), Rig.REMOTE));
        for (Writer request : everyKind()) assertEquals(Outcome.CONFLICT, outcome(put(request, key(0), Rig.REMOTE)));
        for (int i = 1; i <= TableLayout.MAX_ENTRIES; i++) {
            commit(i);
            rig.results(expect(new Writer(), key(i), Rig.REMOTE));
        }
    }

    @Test
    void aLongKeyNeedsTheTableToItself() {
        rig.results(put(CommitRequests.prepare(1), key(1), Rig.REMOTE));
        for (Writer request : everyKind()) assertLocked(put(request, Arrays.copyOf(key(2), 1000), Rig.REMOTE));
    }

    private void assertWritersWait() {
        for (Writer request : everyKind()) assertLocked(put(request, key(1), table));
        for (Writer request : everyKind())
            assertLocked(
                    request.code(Op.SET_LONG).i64(table).i32(TableLayout.TAG).i64(8));
        assertLocked(new Writer().code(Op.MIGRATE).i64(table).i64(table).u16(Rig.OTHER_SHARD));
    }

    private static List<Writer> everyKind() {
        return List.of(new Writer(), CommitRequests.commit(), CommitRequests.prepare(1000));
    }

    private static byte[] key(int number) {
        return new byte[] {0, (byte) number};
    }

    private Writer put(Writer request, byte[] key, long value) {
        CommitWriter.setEntry(request, table, key, TableLayout.MAX_ENTRIES, value);
        return request;
    }

    private Writer expect(Writer request, byte[] key, long value) {
        CommitWriter.expectEntry(request, table, key, value);
        return request;
    }

    private void assertLocked(Writer request) {
        assertEquals(Outcome.LOCKED, outcome(request));
    }

    private Outcome outcome(Writer request) {
        return Outcome.read(rig.write(request));
    }

    private void commit(long transaction) {
        DeliveryKind decision = DeliveryKind.COMMIT;
        rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(decision, transaction));
    }
}
