package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import java.util.SplittableRandom;

/** A bare heap under replans: each order has a plan of six objects, and a few orders are replanned far more than the rest. */
final class Churn implements AutoCloseable {
    static final int PARTS = 6;

    /** As the collector allows by default. */
    private static final double GARBAGE_SHARE = 0.42;

    private static final double ZIPF = 0.8;

    final Heap heap = new Heap(1);

    /** Each object's first long is its index here. */
    final long[] parts;

    private final int orders;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Bitmap marked = new Bitmap();
    private byte[] image = {};
    private RefWord pool = new RefWord(0, 0, 0);
    private long pooled;

    Churn(int orders, int fieldBytes) {
        this.orders = orders;
        this.parts = new long[PARTS * orders];
        setFieldBytes(fieldBytes);
        for (int order = 0; order < orders; order++) replan(order);
    }

    /** The size of the objects that are made from now on, less their headers. */
    void setFieldBytes(int bytes) {
        image = new byte[ObjectLayout.HEADER_BYTES + bytes];
        Bytes.putI64(image, 0, ObjectLayout.header(1, 0, bytes / Long.BYTES, 0));
    }

    int nextOrder() {
        long rank = (long) (orders * Math.pow(random.nextDouble(), 1 / (1 - ZIPF)));
        return (int) (rank * 1_000_003 % orders);
    }

    void replan(int order) {
        for (int index = PARTS * order; index < PARTS * (order + 1); index++) {
            if (pooled == 0 || heap.blankRoom(nextPooled()) < image.length) {
                pool = heap.lease(SizeClasses.of(image.length), 64);
                pooled = pool.mask();
            }
            parts[index] = nextPooled();
            pooled &= pooled - 1;
            Bytes.putI64(image, ObjectLayout.HEADER_BYTES, index);
            heap.fill(Refs.slot(parts[index]), image, 0, image.length);
        }
    }

    private long nextPooled() {
        return pool.ref(heap.shard(), Long.numberOfTrailingZeros(pooled));
    }

    boolean isCycleDue() {
        return heap.objects() > (1 + GARBAGE_SHARE) * parts.length;
    }

    void mark() {
        marked.clearAll();
        for (long ref : parts) marked.set(Refs.slot(ref));
        marked.setAll(pool.word(), pooled);
    }

    void sweep() {
        for (int word = 0; word < heap.words(); word++) {
            long garbage = heap.live().word(word) & ~marked.word(word);
            if (garbage != 0) heap.free(word, garbage);
        }
    }

    /** Collects, and then replans until the next cycle is due, so many times. */
    void cycles(int count) {
        for (int cycle = 0; cycle < count; cycle++) {
            mark();
            sweep();
            while (!isCycleDue()) {
                replan(nextOrder());
                if (heap.wantsCompaction()) heap.compact();
            }
        }
    }

    void audit() {
        for (int index = 0; index < parts.length; index++)
            check(heap.contains(parts[index]) && heap.getLong(Refs.slot(parts[index]), 0) == index, "plans are whole");
    }

    @Override
    public void close() {
        heap.close();
    }
}
