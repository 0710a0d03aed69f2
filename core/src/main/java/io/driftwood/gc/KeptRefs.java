package io.driftwood.gc;

import io.driftwood.wire.Refs;
import java.util.function.IntToLongFunction;

/**
 * L7: finds the references of a wide object's old image in its new one, wherever they have shifted to. As rsync does, it
 * indexes a sample of the new fields, and follows a run from the first match. So it may miss a few at the start of each
 * run, which only keeps more, but it never claims one that it has not seen there.
 *
 * <p>What it misses goes into replicated state. To change that is to change the disk's format.
 */
final class KeptRefs {
    private static final int MIN_FIELDS_PER_SAMPLE = 16;

    private final IntToLongFunction fields;
    private final int count;
    private final int fieldsPerSample;

    /** How far the latest one that was found had moved. */
    private int shift;

    /** Sampled fields, by the hash of their references. M4: one that collides is dropped, so no choice of them is slow. */
    private int[] samples = {};

    /** @param fields those of the new image, of which there are so many, where the old one had so many */
    KeptRefs(IntToLongFunction fields, int count, int had, int maxSamples) {
        this.fields = fields;
        this.count = count;
        this.fieldsPerSample = Math.max(MIN_FIELDS_PER_SAMPLE, count / maxSamples);
        this.shift = count - had;
    }

    /** Whether the new image is seen to have what was in this field of the old. Ask of the fields in turn. */
    boolean has(int field, long ref) {
        if (ref == Refs.NULL || isAt(field, ref) || isAt(field + shift, ref)) return true;
        if (samples.length == 0) takeSamples();
        int found = samples[place(ref)];
        if (!isAt(found, ref)) return false;
        shift = found - field;
        return true;
    }

    int shift() {
        return shift;
    }

    private boolean isAt(int field, long ref) {
        return field >= 0 && field < count && fields.applyAsLong(field) == ref;
    }

    private void takeSamples() {
        samples = new int[4 * Integer.highestOneBit(count / fieldsPerSample + 1)];
        for (int field = 0; field < count; field += fieldsPerSample) samples[place(fields.applyAsLong(field))] = field;
    }

    private int place(long ref) {
        return (int) ((ref * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(samples.length - 1));
    }
}
