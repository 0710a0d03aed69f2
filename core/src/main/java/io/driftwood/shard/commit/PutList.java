package io.driftwood.shard.commit;

import io.driftwood.wire.Bytes;
import java.util.Arrays;

/** Where a commit's puts are in its request. Each is {@code blank:i64 image}, and begins where the one before ends. */
final class PutList {
    private static final int FEW = 16;
    private static final int MAX_IDLE = 1024;
    private static final byte[] NO_REQUEST = {};

    private byte[] request = NO_REQUEST;
    private int[] starts = new int[FEW + 1];
    /** Of each that has been posted, its position in its destination's queue. */
    private long[] places = new long[FEW];

    private int count;

    void begin(byte[] bytes, int start) {
        request = bytes;
        starts[0] = start;
    }

    void add(int end) {
        if (count == places.length) {
            starts = Arrays.copyOf(starts, 2 * count + 1);
            places = Arrays.copyOf(places, 2 * count);
        }
        starts[++count] = end;
    }

    byte[] request() {
        return request;
    }

    int count() {
        return count;
    }

    /** One past the last begins at the end. */
    int start(int put) {
        return starts[put];
    }

    /** Of them all. */
    int bytes() {
        return starts[count] - starts[0];
    }

    long blank(int put) {
        return Bytes.i64(request, starts[put]);
    }

    int imageAt(int put) {
        return starts[put] + Long.BYTES;
    }

    int imageBytes(int put) {
        return starts[put + 1] - imageAt(put);
    }

    long header(int put) {
        return Bytes.i64(request, imageAt(put));
    }

    long place(int put) {
        return places[put];
    }

    void setPlace(int put, long place) {
        places[put] = place;
    }

    void clear() {
        if (places.length > MAX_IDLE) {
            starts = new int[FEW + 1];
            places = new long[FEW];
        }
        request = NO_REQUEST;
        count = 0;
    }
}
