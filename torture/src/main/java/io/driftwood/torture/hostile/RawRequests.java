package io.driftwood.torture.hostile;

import java.util.random.RandomGenerator;

/** The bodies of hostile frames: requests, each after its length. */
final class RawRequests {
    private static final int READ = 0;
    private static final int EXPECT_LONG = 8;
    private static final int ALLOCATE = 11;
    private static final int GROW = 14;
    private static final int SET_LONG = 16;
    private static final int SET_BYTES = 17;
    private static final int ADD = 24;
    private static final int OPS = 96;

    private static final int MAX_REQUESTS = 16_384;
    private static final int POISON_LONGS = 20_000;

    private RawRequests() {}

    static byte[] allocateSmall() {
        return one(new RawBytes().u8(ALLOCATE).i64(header(0, 1)).i64(0));
    }

    /** Grows a small object, sets its fields, and fails. A careless rollback would write the old fields far outside the small object. */
    static byte[] poison(long target) {
        RawBytes request =
                new RawBytes().u8(GROW).i64(target).i32(0).i32(POISON_LONGS).i32(0);
        for (int i = 0; i < POISON_LONGS; i++)
            request.u8(SET_LONG).i64(target).i32(i).i64(0x4141414141414141L);
        return one(request.u8(EXPECT_LONG).i64(target).i32(0).i64(1));
    }

    /** As many as a frame may have. Each is one byte, and the reply that says what is wrong with it is far longer. */
    static byte[] malformed() {
        RawBytes requests = new RawBytes();
        for (int i = 0; i < MAX_REQUESTS; i++) requests.i32(1).u8(READ);
        return requests.toArray();
    }

    /** Any operation, on noise. The chance that the noise names an object is nil. */
    static byte[] noise(RandomGenerator random) {
        byte[] arguments = new byte[random.nextInt(64)];
        random.nextBytes(arguments);
        return one(new RawBytes().u8(random.nextInt(OPS)).raw(arguments));
    }

    static byte[] setBytes(long object, int length) {
        return one(new RawBytes().u8(SET_BYTES).i64(object).i32(0).sized(new byte[length]));
    }

    static byte[] read(long object) {
        return one(new RawBytes().u8(READ).i64(object));
    }

    /** A write, so its large reply must be kept until it is resolved. */
    static byte[] addAndRead(long object) {
        return one(new RawBytes().u8(ADD).i64(object).i32(0).i64(1).u8(READ).i64(object));
    }

    private static long header(int refs, int longs) {
        return ((long) longs << 18) | refs;
    }

    private static byte[] one(RawBytes request) {
        return new RawBytes().sized(request.toArray()).toArray();
    }
}
