package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.LongQueue;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The simulator's shards fit in one chunk, so what lies across several is checked here, against the JDK's own. */
class ChunksTest {
    private static final int BITS = 2_000_000;
    private final Random random = new Random(1);

    @Test
    void aBitmapAgreesWithABitSet() {
        for (int round = 0; round < 100; round++) {
            Bitmap[] maps = {new Bitmap(), new Bitmap()};
            BitSet[] sets = {new BitSet(), new BitSet()};
            for (int step = 0; step < 30; step++) {
                int i = random.nextInt(2);
                ChunkedBuffer earlier = pieces(maps[i]);
                byte[] expected = bytes(sets[i]);
                change(maps[i], sets[i], maps[1 - i], sets[1 - i]);
                assertArrayEquals(expected, bytes(earlier), "round " + round);
                // Writing it out gives up its chunks, so some changes are made without.
                for (int more = random.nextInt(4); more > 0; more--) change(maps[i], sets[i], maps[1 - i], sets[1 - i]);
                int bit = random.nextInt(BITS);
                assertEquals(sets[i].get(bit), maps[i].get(bit));
                int limit = random.nextInt(bit, BITS);
                int next = sets[i].nextSetBit(bit);
                assertEquals(next < 0 ? limit : Math.min(next, limit), maps[i].next(bit, limit));
            }
        }
    }

    private void change(Bitmap map, BitSet set, Bitmap otherMap, BitSet otherSet) {
        int bit = random.nextBoolean()
                ? random.nextInt(BITS) >> random.nextInt(2) * 8
                : (1 << 19) * random.nextInt(1, 4) - random.nextInt(2);
        switch (random.nextInt(12)) {
            case 0 -> {
                map.clear(bit);
                set.clear(bit);
            }
            case 1 -> {
                map.clearAll();
                set.clear();
            }
            case 2, 3 -> {
                long word = random.nextBoolean() ? 0 : random.nextLong();
                map.setWord(bit / 64, word);
                for (int i = 0; i < 64; i++) set.set(bit / 64 * 64 + i, (word >>> i & 1) != 0);
            }
            case 4 -> {
                int first = Math.max(0, set.nextSetBit(bit));
                map.clear(first);
                set.clear(first);
            }
            case 5 -> {
                map.read(Reader.of(bytes(pieces(otherMap))));
                set.clear();
                set.or(otherSet);
            }
            default -> {
                map.set(bit);
                set.set(bit);
            }
        }
    }

    private static ChunkedBuffer pieces(Bitmap map) {
        ChunkedBuffer pieces = new ChunkedBuffer();
        map.write(pieces);
        return pieces;
    }

    private byte[] bytes(ChunkedBuffer pieces) {
        Writer all = new Writer();
        while (!pieces.isEmpty()) pieces.moveTo(all, random.nextInt(1, 100_000));
        return all.toArray();
    }

    private static byte[] bytes(BitSet set) {
        return new Writer().longs(set.toLongArray()).toArray();
    }

    @Test
    void aQueueAgreesWithAList() {
        LongQueue queue = new LongQueue();
        List<Long> list = new ArrayList<>();
        long start = 0;
        for (int step = 0; step < 5000; step++) {
            int some = random.nextInt(list.size() + 1);
            switch (random.nextInt(20)) {
                case 0 -> {
                    start = random.nextLong(1L << 40);
                    queue.restartAt(start);
                    list.clear();
                }
                case 1, 2, 3, 4 -> {
                    start += some;
                    queue.dropBefore(start);
                    list.subList(0, some).clear();
                }
                case 5, 6 -> {
                    queue.dropFrom(start + some);
                    list.subList(some, list.size()).clear();
                }
                default -> {
                    for (int left = random.nextBoolean() ? 512 : random.nextInt(1500); left > 0; left--) {
                        list.add(random.nextLong());
                        queue.add(list.getLast());
                    }
                }
            }
            assertEquals(start + list.size(), queue.end());
            for (int i = 0; i < list.size(); i++) assertEquals(list.get(i), queue.get(start + i));
            List<Long> shown = new ArrayList<>();
            for (LongBuffer chunk : queue.chunks()) while (chunk.hasRemaining()) shown.add(chunk.get());
            assertEquals(list, shown);
        }
    }
}
