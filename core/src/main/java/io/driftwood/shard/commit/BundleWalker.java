package io.driftwood.shard.commit;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Results;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/**
 * X15: answers a whole branch of a path from one bundle of {@link HomeCopies}, if all its edges are plain and none leaves the bundle.
 * Nothing there can be locked, blank or gone, so this is one loop, and takes a third as long as the general walk (journal/bundles.md).
 */
public final class BundleWalker {
    /** A path may come to an object again and again. */
    private static final int MAX_SHOWN = 2 * HomeCopies.MAX_PUTS;
    /** The most that a walk writes, besides edges that lead to null. */
    public static final int MAX_BYTES = MAX_SHOWN * HomeCopies.MAX_END;

    private final Heap heap;
    private final Results results;
    private final Writer bundle = new Writer(0);
    private final long[] refs = new long[HomeCopies.MAX_PUTS];
    private final int[] starts = new int[HomeCopies.MAX_PUTS + 1];
    // For each object on the way down, where its image is in the bundle, and where its edges end in the path.
    private final int[] images = new int[MAX_SHOWN];
    private final int[] ends = new int[MAX_SHOWN];

    private int count;
    private boolean isExported;
    private int remotes;

    public BundleWalker(Heap heap, Results results) {
        this.heap = heap;
        this.results = results;
    }

    /**
     * Writes what the end of an edge is answered with, after its reference, and returns how many objects that shows. If that is none,
     * it has written nothing.
     *
     * @param path one that has been checked
     */
    public int walk(HomeCopies copies, long found, long head, byte[] path, int edge) {
        count = copies.copyOut(found, bundle, refs, starts);
        isExported = copies.isExported(found);
        remotes = 0;
        Writer out = results.plain();
        int start = out.length();
        // The reference is written again, as those below it are.
        int shown = walk(head, path, edge, out.truncate(start - Long.BYTES));
        if (shown == 0) out.truncate(start);
        else copies.counts.add(remotes, 0);
        return shown;
    }

    private int walk(long head, byte[] path, int first, Writer out) {
        byte[] bytes = bundle.array();
        int end = PathLayout.end(path, first);
        int shown = 0;
        int depth = -1;
        long ref = head;
        for (int edge = first; ; ) {
            if (ref == Refs.NULL) {
                out.i64(ref).bool(false);
                edge = PathLayout.end(path, edge);
            } else {
                int put = search(ref);
                if (put == count || shown == MAX_SHOWN) return 0;
                images[++depth] = show(bytes, put, out);
                ends[depth] = PathLayout.end(path, edge);
                edge += PathLayout.EDGE_BYTES;
                shown++;
            }
            if (edge == end) return shown;
            while (edge == ends[depth]) depth--;
            int field = PathLayout.field(path, edge);
            if (field == PathLayout.EACH || PathLayout.times(path, edge) != 1) return 0;
            boolean hasField = field < ObjectLayout.refs(Bytes.i64(bytes, images[depth]));
            ref = hasField ? Bytes.i64(bytes, images[depth] + ObjectLayout.refOffset(field)) : Refs.NULL;
        }
    }

    private int search(long ref) {
        int put = 0;
        while (put < count && refs[put] != ref) put++;
        return put;
    }

    /** Returns where the image is in the bundle. */
    private int show(byte[] bytes, int put, Writer out) {
        int image = starts[put] + Long.BYTES;
        int size = starts[put + 1] - image;
        int at = out.reserve(Long.BYTES + 1 + size);
        byte[] reply = out.array();
        Bytes.putI64(reply, at, refs[put]);
        reply[at + Long.BYTES] = 1;
        System.arraycopy(bytes, image, reply, at + Long.BYTES + 1, size);
        if (!isExported) results.imageWritten(at + Long.BYTES + 1);
        remotes += 1 - heap.localBit(refs[put]);
        return image;
    }
}
