package io.driftwood.client.collections;

import java.util.Arrays;
import java.util.Comparator;

/**
 * A tree's keys are bytes, of which the first is a level: 0 in the leaves, and one more in each row of branches. So fences
 * also turn away a call that takes a branch for a leaf, and the key after all of a level's is the next level's first.
 */
final class Keys {
    static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

    static final byte[] FIRST = {0};
    static final byte[] END = {1};

    /** Longer than an index's key, which is the longest: two of a map's keys with every byte escaped, and a few bytes. */
    private static final int MAX_BYTES = 4 * KeyCodec.MAX_BYTES + 32;

    private Keys() {}

    static boolean isBelow(byte[] key, byte[] bound) {
        return ORDER.compare(key, bound) < 0;
    }

    /** The first bytes after the level. Keys of one level whose heads differ are in the order of those, as unsigned numbers. */
    static long head(byte[] key) {
        long head = 0;
        for (int i = 1; i <= Long.BYTES; i++) head = (head << Byte.SIZE) | (i < key.length ? key[i] & 0xFF : 0);
        return head;
    }

    /** The same place, one level up. */
    static byte[] raised(byte[] key) {
        byte[] above = key.clone();
        above[0]++;
        return above;
    }

    static byte[] lowered(byte[] key) {
        byte[] below = key.clone();
        below[0]--;
        return below;
    }

    /** The least key that is above all that begin with this one. */
    static byte[] afterPrefix(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == -1) length--;
        byte[] after = Arrays.copyOf(prefix, length);
        after[length - 1]++;
        return after;
    }

    /** The greatest key that there can be below this one. */
    static byte[] before(byte[] key) {
        int last = key.length - 1;
        if (key[last] == 0) return Arrays.copyOf(key, last);
        byte[] before = Arrays.copyOf(key, MAX_BYTES);
        before[last]--;
        Arrays.fill(before, key.length, MAX_BYTES, (byte) -1);
        return before;
    }

    /** The shortest key that is above the first, and not above the second. */
    static byte[] between(byte[] below, byte[] key) {
        return Arrays.copyOf(key, Arrays.mismatch(below, key) + 1);
    }
}
