package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.shard.activity.ContentionCounts;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.activity.Culprit.Part;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A request that conflicts, or has to wait, is told at what. */
class CulpritsTest {
    private static final int TYPE = 7;

    private final Rig rig = new Rig(1 << 30).onFirstProtocol();

    private int protocol = Culprit.SINCE_PROTOCOL;

    @AfterEach
    void close() {
        assertEquals(rig.leader.digest(), rig.follower.digest(), "the members have recorded the same replies");
        rig.close();
    }

    /** One reference, two longs and one byte. */
    private static byte[] image(long ref, long first, long second, int oneByte) {
        return new Writer()
                .i64(ObjectLayout.header(TYPE, 1, 2, 1))
                .i64(ref)
                .i64(first)
                .i64(second)
                .i32(1)
                .u8(oneByte)
                .toArray();
    }

    private long allocate(byte[] image) {
        rig.switchTo(protocol);
        return rig.results(new Writer().code(Op.ALLOCATE).raw(image, 0, image.length))
                .i64();
    }

    private Culprit culpritOf(Outcome outcome, Writer request) {
        Reader reply = rig.write(request);
        assertEquals(outcome, Outcome.read(reply));
        Reader detail = Reader.of(reply.bytes());
        if (outcome == Outcome.LOCKED) detail.i64();
        Culprit culprit = Culprit.read(detail);
        assertFalse(detail.hasMore());
        return culprit;
    }

    private Culprit expectingImage(long object, byte[] image) {
        Writer commit = CommitRequests.commit();
        CommitWriter.expectImage(commit, object, image, 0, image.length);
        CommitWriter.setLong(commit, object, 0, 5);
        return culpritOf(Outcome.CONFLICT, commit);
    }

    private List<Long> counts(Shard member) {
        ContentionCounts counts = member.times().contention();
        return List.of(counts.conflicts, counts.lockWaits, counts.queueWaits, counts.aborts);
    }

    @Test
    void itIsTheGuardThatFailedAndNotTheFirstOrTheLast() {
        long same = allocate(image(0, 1, 2, 3));
        long changed = allocate(image(0, 1, 2, 3));
        Writer commit = CommitRequests.commit();
        CommitWriter.expectLong(commit, same, 0, 1);
        CommitWriter.expectLong(commit, changed, 1, 99);
        CommitWriter.expectRef(commit, same, 0, Refs.NULL);
        CommitWriter.setLong(commit, same, 0, 5);
        assertEquals(new Culprit(changed, TYPE, Part.LONG, 1, false), culpritOf(Outcome.CONFLICT, commit));
        assertEquals(List.of(1L, 0L, 0L, 0L), counts(rig.leader));
        assertEquals(List.of(0L, 0L, 0L, 0L), counts(rig.follower));
    }

    @Test
    void ofAnObjectThatWasReadWholeItIsTheFieldThatDiffers() {
        long object = allocate(image(0, 1, 2, 3));
        assertEquals(new Culprit(object, TYPE, Part.REF, 0, true), expectingImage(object, image(Rig.REMOTE, 1, 2, 3)));
        assertEquals(new Culprit(object, TYPE, Part.LONG, 1, true), expectingImage(object, image(0, 1, 9, 3)));
        assertEquals(new Culprit(object, TYPE, Part.BYTES, 0, true), expectingImage(object, image(0, 1, 2, 9)));
        byte[] smaller =
                new Writer().i64(ObjectLayout.header(TYPE, 1, 0, 0)).i64(0).toArray();
        assertEquals(new Culprit(object, TYPE, Part.OBJECT, 0, true), expectingImage(object, smaller));
    }

    @Test
    void aKeyAndARootAreNamedByTheirHashes() {
        long table = allocate(new Writer()
                .i64(ObjectLayout.header(TYPE, 0, 1, 2))
                .i64(0)
                .i32(1)
                .i32(2)
                .u8('a')
                .u8('z')
                .toArray());
        byte[] key = {'k'};
        Writer ofKey = CommitRequests.commit();
        CommitWriter.expectEntry(ofKey, table, key, table);
        assertEquals(
                new Culprit(table, TYPE, Part.KEY, TableLayout.hash(key, 0, 1), false),
                culpritOf(Outcome.CONFLICT, ofKey));

        Writer ofRoot = CommitRequests.commit();
        CommitWriter.expectRoot(ofRoot, key, table);
        assertEquals(
                new Culprit(Refs.claimOnRoot(key), Culprit.NO_TYPE, Part.ROOT, 0, false),
                culpritOf(Outcome.CONFLICT, ofRoot));
    }

    @Test
    void locksAndQueuesAreNamedAndCounted() {
        long object = allocate(image(0, 1, 2, 3));
        Writer prepare = CommitRequests.prepare(1);
        CommitWriter.setLong(prepare, object, 0, 5);
        rig.results(prepare);
        Writer set = new Writer().code(Op.SET_LONG).i64(object).i32(1).i64(6);
        assertEquals(new Culprit(object, TYPE, Part.LONG, 1, false), culpritOf(Outcome.LOCKED, set));
        rig.results(CommitRequests.abort(1));
        rig.results(CommitRequests.abort(1));

        Writer claim = new Writer().code(Op.CLAIM).i64(1).i64(0).u16(500).i32(1).i64(object);
        ClaimedUse.WRITE.encode(claim);
        rig.results(claim);
        assertEquals(new Culprit(object, TYPE, Part.LONG, 1, false), culpritOf(Outcome.CLAIMED, set));
        assertEquals(List.of(0L, 1L, 1L, 1L), counts(rig.leader));
    }

    @Test
    void u3NothingIsAddedToAReplyThatTheEarlierReleaseMayRecordToo() {
        protocol = Culprit.SINCE_PROTOCOL - 1;
        long object = allocate(image(0, 1, 2, 3));
        Writer commit = CommitRequests.commit();
        CommitWriter.expectLong(commit, object, 1, 99);
        Reader reply = rig.write(commit);
        assertEquals(Outcome.CONFLICT, Outcome.read(reply));
        assertEquals(0, reply.bytes().length);
        assertEquals(List.of(1L, 0L, 0L, 0L), counts(rig.leader));
    }
}
