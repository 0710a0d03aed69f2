package io.driftwood.collector;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.agrona.collections.LongArrayList;

/** The remote references that the barrier has caught in one cycle. Each keeps its position when earlier ones are paid. */
final class Owed {
    private LongArrayList unpaid = new LongArrayList();
    private long paid;

    /** G9: those before this position have been acknowledged, and dropped. */
    long paid() {
        return paid;
    }

    long end() {
        return paid + unpaid.size();
    }

    int size() {
        return unpaid.size();
    }

    long get(long position) {
        return unpaid.getLong(Math.toIntExact(position - paid));
    }

    void add(long ref) {
        unpaid.addLong(ref);
    }

    void dropUpTo(long position) {
        if (position <= paid) return;
        LongArrayList rest = new LongArrayList();
        for (long at = position; at < end(); at++) rest.addLong(get(at));
        unpaid = rest;
        paid = position;
    }

    void write(Writer out) {
        out.i64(paid).longs(unpaid.toLongArray());
    }

    void read(Reader in) {
        paid = in.i64();
        for (long ref : in.longs()) add(ref);
    }
}
