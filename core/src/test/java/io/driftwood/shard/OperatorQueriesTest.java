package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Referrer.Kind;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a shard tells the commands {@code get} and {@code why}. */
class OperatorQueriesTest {
    private final Rig rig = new Rig(1 << 30);
    private final List<String> said = new ArrayList<>();

    @AfterEach
    void close() {
        rig.close();
    }

    private void show(long ref) {
        rig.leader.show(ref, _ -> said.add("shown"), said::add);
    }

    private List<Referrer> referrers(long ref) {
        List<Referrer> found = new ArrayList<>();
        rig.leader.findReferrers(new long[] {ref}, found::addAll);
        rig.settle();
        rig.settle();
        return found;
    }

    private List<Kind> kinds(long ref) {
        return referrers(ref).stream().map(Referrer::kind).toList();
    }

    private void prepareToStore(long object, long ref) {
        rig.results(CommitRequests.prepare(1, 1000)
                .code(Op.SET_REF)
                .i64(object)
                .i32(0)
                .i64(ref));
    }

    @Test
    void x7WhatIsOnlyPreparedIsNotShown() {
        long object = rig.allocate(Rig.REMOTE);
        prepareToStore(object, Refs.NULL);
        show(object);
        rig.settle();
        assertTrue(said.getFirst().startsWith(AdminCommand.LOCKED_OBJECT), said::toString);
        assertTrue(said.getFirst().contains("shard " + Rig.OTHER_SHARD));
    }

    @Test
    void x4ABlankIsNotShownSinceItsObjectMayBeCommitted() {
        show(rig.leaseUnsized(1)[0]);
        rig.settle();
        assertTrue(said.getFirst().startsWith(AdminCommand.BLANK_OBJECT), said::toString);
    }

    @Test
    void r2NothingIsShownUntilTheLeaderIsConfirmed() {
        show(rig.allocate());
        assertEquals(List.of(), said);
        rig.settle();
        assertEquals(List.of("shown"), said);
    }

    @Test
    void whatAPreparedTransactionWillStoreIsARoot() {
        long child = rig.allocate();
        prepareToStore(rig.allocate(Refs.NULL), child);
        assertEquals(List.of(Kind.TRANSACTION), kinds(child));
    }

    @Test
    void soIsWhatTheOutboxPointsTo() {
        long child = rig.allocate();
        rig.results(CommitRequests.put(Rig.REMOTE)
                .i64(ObjectLayout.header(0, 1, 0, 0))
                .i64(child));
        assertEquals(List.of(Kind.TRANSACTION), kinds(child));
    }

    @Test
    void aMarkOfACycleThatHasNotBegunHidesNoLaterReport() {
        long held = rig.allocate();
        rig.barrierOn(1);
        for (Writer marks : List.of(
                new Writer().i64(1L << 62).i64(1).longs(new long[0]),
                new Writer().i64(1).i64(2).longs(new long[] {held}))) {
            rig.leader.fromProgram(MessageType.MARK, 1, rig.program, Reader.of(marks.toArray()));
            rig.settle();
        }
        assertEquals(List.of(Kind.PROGRAM), kinds(held));
    }

    @Test
    void aReportThatIsTooLongToKeepIsOwnedUpTo() {
        long last = rig.allocate();
        long[] refs = new long[1024];
        Arrays.fill(refs, rig.allocate());
        rig.barrierOn(1);
        for (int batch = 0; batch <= 300; batch++) {
            if (batch == 300) refs[0] = last;
            Writer marks = new Writer().i64(1).i64(batch).longs(refs);
            rig.leader.fromProgram(MessageType.MARK, 1, rig.program, Reader.of(marks.toArray()));
            rig.settle();
        }
        assertEquals(List.of(Kind.UNLISTED_PROGRAM), kinds(last));
    }
}
