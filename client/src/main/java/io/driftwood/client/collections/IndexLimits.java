package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.wire.Limit;
import java.util.List;

/** B8: how many index keys a value may have. */
final class IndexLimits {
    /** So that beside any number of undeclared indexes, a value may still have eight keys. */
    private static final int MAX_SHARES = 256;

    private IndexLimits() {}

    /**
     * The keys in undeclared indexes can't be counted, so a build beside them has only a share of the limits. All such shares come to less
     * than the limits over again, and a removal may be twice the limits, as a replacement is.
     */
    static void check(List<byte[]> keys, int undeclared) {
        long bytes = 0;
        for (byte[] key : keys) bytes += key.length;
        if (keys.size() > Limit.INDEX_KEYS.max())
            throw new BadArgumentException(Limit.INDEX_KEYS.exceededBy(keys.size()));
        if (bytes > Limit.INDEX_KEY_BYTES.max())
            throw new BadArgumentException(Limit.INDEX_KEY_BYTES.exceededBy(bytes));
        int shares = Math.min(MAX_SHARES, (undeclared + 1) * (undeclared + 1));
        if (keys.size() > Limit.INDEX_KEYS.max() / shares || bytes > Limit.INDEX_KEY_BYTES.max() / shares)
            throw new BadArgumentException("a value has too many index keys for a build beside " + undeclared
                    + " indexes that the map was not opened with. Open it with those too, or drop them first");
    }
}
