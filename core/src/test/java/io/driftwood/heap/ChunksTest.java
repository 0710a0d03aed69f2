package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.LongQueue;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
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
                change(maps[i], sets[i], maps[1 - i], sets[1 - i]);
                assertArrayEquals(
                        new Writer().longs(sets[i].toLongArray()).toArray(), bytes(maps[i]), "round " + round);
                int bit = random.nextInt(BITS);
                assertEquals(sets[i].get(bit), maps[i].get(bit));
                assertEquals(sets[i].nextSetBit(bit), maps[i].next(bit));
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
            case 2 -> {
                map.or(otherMap);
                set.or(otherSet);
            }
            case 3 -> {
                map.and(otherMap);
                set.and(otherSet);
            }
            case 4 -> {
                map.andNot(otherMap);
                set.andNot(otherSet);
            }
            case 5 -> {
                map.invert(bit / 64);
                set.flip(0, bit / 64 * 64);
            }
            case 6, 7 -> {
                if (random.nextBoolean()) map.copyFrom(otherMap);
                else map.read(Reader.of(bytes(otherMap)));
                set.clear();
                set.or(otherSet);
            }
            default -> {
                map.set(bit);
                set.set(bit);
            }
        }
    }

    private static byte[] bytes(Bitmap map) {
        Pieces pieces = new Pieces();
        map.write(pieces);
        Writer all = new Writer();
        for (byte[] piece : pieces.all()) all.raw(piece, 0, piece.length);
        return all.toArray();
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
        }
    }
}
