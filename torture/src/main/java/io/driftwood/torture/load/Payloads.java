package io.driftwood.torture.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Bytes that check themselves: a number, and then noise whose length and content follow from it. */
final class Payloads {
    private Payloads() {}

    /** Mostly short; one in 64 is up to 32 KB. The number 0 is no bytes at all. */
    static byte[] of(long number) {
        if (number == 0) return new byte[0];
        SplittableRandom random = new SplittableRandom(number);
        byte[] bytes = new byte[Long.BYTES + random.nextInt(random.nextInt(64) == 0 ? 32_000 : 100)];
        random.nextBytes(bytes);
        return ByteBuffer.wrap(bytes).putLong(number).array();
    }

    static long check(byte[] bytes) {
        long number = bytes.length < Long.BYTES ? 0 : ByteBuffer.wrap(bytes).getLong();
        if (!Arrays.equals(bytes, of(number)))
            throw new WrongValueException(bytes.length + " bytes that begin with " + number + " fail their check");
        return number;
    }
}
