package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** H6: programs hold the references that an entry gave when it was logged, so a newer build must replay it to the same. */
class OldEntriesTest implements ShardObserver {
    private static final int OBJECTS = 256;

    private final List<byte[]> entries = new ArrayList<>();

    @Override
    public void applying(int shard, long count, byte[] entry, int offset, int length) {
        entries.add(Arrays.copyOfRange(entry, offset, offset + length));
    }

    @Test
    void freeSlotsShareNoGenerationInALogOfVersion5() {
        try (Rig rig = new Rig(1 << 30)) {
            rig.leaderObserver = this;
            long[] first = allocate(rig, OBJECTS);
            // Every other slot is used a second time, and then all of them once more.
            rig.updateRoots(
                    0,
                    LongStream.of(first).filter(ref -> Refs.slot(ref) % 2 == 0).toArray());
            allocate(rig, OBJECTS / 2);
            rig.updateRoots(0, new long[0]);
            allocate(rig, OBJECTS);
            rig.leaderObserver = ShardObserver.NONE;
            // The cursor was in the last word, which shares nothing.
            for (long ref : rig.leader.objects())
                if (Refs.slot(ref) < OBJECTS - 64) assertEquals(3, Refs.generation(ref));

            Shard old = rig.newMember();
            for (byte[] entry : entries) {
                entry[0] = (byte) RecordKind.SINCE_VERSION_5;
                old.apply(Reader.of(entry));
            }
            assertEquals(OBJECTS, old.objects().length);
            for (long ref : old.objects()) assertEquals(2 + Refs.slot(ref) % 2, Refs.generation(ref));
            old.close();
        }
    }

    private static long[] allocate(Rig rig, int count) {
        return LongStream.range(0, count).map(_ -> rig.allocate()).toArray();
    }
}
