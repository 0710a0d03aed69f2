package io.driftwood.wire.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardMarkMessageTest {
    private static final int SHARD = 400;

    @Test
    void packedMarksOfEveryWidthAreReadAsTheyWereAdded() {
        var random = new SplittableRandom(1);
        for (int slotBits = 0; slotBits <= 26; slotBits++) {
            for (int generationBits = 0; generationBits <= 24; generationBits++) {
                long[] refs = new long[random.nextInt(40)];
                for (int i = 0; i < refs.length; i++)
                    refs[i] = Refs.of(SHARD, random.nextInt(1 << slotBits), random.nextInt(1 << generationBits));
                ShardMarkMessage marks = read(pack(refs));
                assertArrayEquals(refs, Arrays.copyOf(marks.refs(), marks.count()));
            }
        }
    }

    @Test
    void thePackedFormIsPinned() {
        assertEquals(
                "5d9001" + "0200" + "0300000000000000" + "0400000000000000" + "05" + "0200" + "0903" + "09c0ff"
                        + "00000000000000",
                HexFormat.of().formatHex(pack(Refs.of(SHARD, 1, 1), Refs.of(SHARD, 511, 4))));
    }

    @Test
    void aPackedFrameThatIsShortOrTooWideIsMalformed() {
        byte[] frame = pack(Refs.of(SHARD, 1, 1), Refs.of(SHARD, 511, 4));
        assertThrows(MalformedException.class, () -> read(Arrays.copyOf(frame, frame.length - 1)));
        frame[24] = 27;
        assertThrows(MalformedException.class, () -> read(Arrays.copyOf(frame, 100)));
    }

    private static byte[] pack(long... refs) {
        Writer frame = ShardMarkMessage.begin(new Writer(), SHARD, 2, 3, 4, 5);
        for (long ref : refs) ShardMarkMessage.add(frame, ref);
        ShardMarkMessage.endPacked(frame);
        return frame.toArray();
    }

    private static ShardMarkMessage read(byte[] bytes) {
        Reader frame = Reader.of(bytes);
        ShardMarkMessage marks = new ShardMarkMessage().read(MessageType.read(frame), frame.u16(), frame);
        frame.checkEnd();
        return marks;
    }
}
