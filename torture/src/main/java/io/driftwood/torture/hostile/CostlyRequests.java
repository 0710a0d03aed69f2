package io.driftwood.torture.hostile;

import java.math.BigInteger;

/** Small requests that once cost a node seconds, by making much or by sharing a hash. */
final class CostlyRequests {
    private static final int ALLOCATE = 11;
    private static final int REDEEM_TICKET = 31;
    private static final int CLAIM = 44;
    private static final int CLAIMED_OBJECTS = 1_024;
    private static final int WAITS = 16_000;

    private CostlyRequests() {}

    /** Stores the name of a 65,536th new object, so it creates as many, and then fails. */
    static byte[] lastName() {
        long name = (16_383L << 50) | (65_535L << 24);
        return new RawBytes()
                .sized(new RawBytes().u8(ALLOCATE).i64(1).i64(name).toArray())
                .toArray();
    }

    /** Claims numbers that share one hash, from the {@code batch}th thousand of them. */
    static byte[] collidingClaim(int batch) {
        RawBytes request = claim(CLAIMED_OBJECTS);
        for (long i = 1; i <= CLAIMED_OBJECTS; i++)
            request.i64(withHashOfZero((long) batch * CLAIMED_OBJECTS + i)).u8(1);
        return new RawBytes().sized(request.toArray()).toArray();
    }

    /** Each withdraws that claim and fails, so that it is put back. */
    static byte[] failedWithdrawals() {
        byte[] request = claim(0).u8(REDEEM_TICKET).i64(-1).toArray();
        RawBytes requests = new RawBytes();
        for (int i = 0; i < 16; i++) requests.sized(request);
        return requests.toArray();
    }

    /** The body of a watch whose tokens share one {@link Long#hashCode}. */
    static byte[] collidingWaits() {
        RawBytes waits = new RawBytes().i32(WAITS);
        for (long i = 1; i <= WAITS; i++) waits.i64((i << 32) | i).i32(0);
        return waits.toArray();
    }

    private static RawBytes claim(int objects) {
        return new RawBytes().u8(CLAIM).i64(1).i64(0).u16(500).i32(objects);
    }

    /** Runs Agrona's hash of a long backwards. */
    private static long withHashOfZero(long number) {
        long value = (number << 32) | number;
        value = (value ^ (value >>> 31) ^ (value >>> 62)) * inverse(0x94D049BB133111EBL);
        value = (value ^ (value >>> 27) ^ (value >>> 54)) * inverse(0xBF58476D1CE4E5B9L);
        return value ^ (value >>> 30) ^ (value >>> 60);
    }

    private static long inverse(long odd) {
        return BigInteger.valueOf(odd)
                .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                .longValue();
    }
}
