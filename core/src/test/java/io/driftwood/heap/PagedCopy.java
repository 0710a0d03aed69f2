package io.driftwood.heap;

import io.driftwood.platform.ReadOnlyFile;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** A heap that is paged from a checkpoint of another. */
final class PagedCopy implements ReadOnlyFile, AutoCloseable {
    final Heap heap = new Heap(1);
    final HeapPager pager;
    final byte[] file;
    long bytesRead;

    /** @param betweenChunks may change the original */
    PagedCopy(Heap original, Runnable betweenChunks) {
        Writer out = new Writer();
        original.writeHead(out);
        heap.readHead(Reader.of(out.toArray()));
        var index = new HeapIndex();
        HeapSnapshot snapshot = original.beginSnapshot();
        for (boolean hasMore = true; hasMore; betweenChunks.run()) {
            int start = out.u8(0).length();
            hasMore = snapshot.write(out, 50_000);
            index.add(new Reader().wrap(out.array(), start, out.length() - start), 0);
        }
        file = out.toArray();
        pager = new HeapPager(heap, index, this);
    }

    byte @Nullable [] imageOf(long ref) {
        if (!heap.contains(ref)) return null;
        Writer image = new Writer();
        heap.copyImage(Refs.slot(ref), image);
        return image.toArray();
    }

    @Override
    public void read(long offset, byte[] into, int length) {
        bytesRead += length;
        System.arraycopy(file, (int) offset, into, 0, length);
    }

    @Override
    public RuntimeException damaged() {
        return new IllegalArgumentException("damaged");
    }

    @Override
    public void close() {
        heap.close();
    }
}
