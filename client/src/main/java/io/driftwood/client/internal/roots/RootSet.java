package io.driftwood.client.internal.roots;

import io.driftwood.client.internal.common.RefFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one scope holds. Any thread may make one, and only the loop touches it after that. */
public final class RootSet extends RootHolder {
    private static final long[] EMPTY = {};

    /** A large set grows by chunks, so that no turn copies a million references. */
    private static final int CHUNK = 4096;

    private static final int FILTER_FROM = 256;

    private long[] last = EMPTY;
    private List<long[]> full = List.of();
    private int size;

    /** A scope that polls the same few objects for a long time should not grow. */
    private @Nullable RefFilter recent;

    public boolean isReleased() {
        return released;
    }

    /** False if it is known to be here already. */
    boolean add(long ref) {
        if (size >= FILTER_FROM) {
            if (recent == null) recent = new RefFilter(10);
            if (!recent.add(ref)) return false;
        }
        int at = size - CHUNK * full.size();
        if (at == CHUNK) {
            if (full.isEmpty()) full = new ArrayList<>();
            full.add(last);
            last = new long[CHUNK];
            at = 0;
        } else if (at == last.length) {
            last = Arrays.copyOf(last, at == 0 ? 4 : Math.min(CHUNK, Math.max(32, 2 * at)));
        }
        last[at] = ref;
        size++;
        return true;
    }

    @Override
    int size() {
        return size;
    }

    @Override
    long get(int index) {
        return chunk(index)[index % CHUNK];
    }

    private long[] chunk(int index) {
        return index / CHUNK < full.size() ? full.get(index / CHUNK) : last;
    }
}
