package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.backup.BackupHeap;
import io.driftwood.backup.Manifest;
import io.driftwood.heap.Heap;
import io.driftwood.platform.ReadOnlyFile;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupMemoryTest implements ReadOnlyFile {
    private static final int HEAP_BYTES = 48 << 20;

    private final Writer file = new Writer();

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 100, 30_000})
    void anOpenBackupNeverTakesATenthOfItsSizeWhileAllOfItIsReadInAnyOrder(int longs) {
        try (Rig rig = new Rig(1 << 30)) {
            Shard original = rig.newMember();
            long[] refs = fill(original.state().heap, longs);
            var checkpoint = original.beginCheckpoint();
            Writer chunk = new Writer();
            for (boolean hasMore = true; hasMore; file.bytes(chunk.toArray()))
                hasMore = checkpoint.writeChunk(chunk.truncate(0), 1 << 20);
            original.close();
            var manifest = new Manifest(
                    "any", rig.context.routes().map(), List.of(new Manifest.ShardFile(Rig.SHARD, file.length(), 0)));
            var backup = new BackupHeap(
                    manifest, "any:1", BackupHeap.usualCacheBytes(manifest), rig.context.loop(), Assertions::fail);
            Reader in = new Reader().wrap(file.array(), 0, file.length());
            backup.add(Rig.SHARD, new PagedShards.IndexedFile(out -> copyChunk(in, out), this));
            backup.settle();

            var memory = new LongSummaryStatistics();
            backup.trace(refs, (_, _) -> memory.accept(backup.residentBytes()));
            backup.close();
            assertEquals(refs.length, memory.getCount());
            assertTrue(memory.getMax() < file.length() / 10, memory.getMax() + " bytes for " + file.length());
        }
    }

    /** Returns the references, shuffled. */
    private static long[] fill(Heap heap, int longs) {
        byte[] image = new Writer()
                .i64(ObjectLayout.header(1, 0, longs, 0))
                .raw(new byte[8 * longs], 0, 8 * longs)
                .toArray();
        var random = new SplittableRandom(1);
        long[] refs = new long[HEAP_BYTES / image.length];
        for (int i = 0; i < refs.length; i++) {
            long ref = heap.create(SizeClasses.of(image.length));
            heap.fill(Refs.slot(ref), image, 0, image.length);
            int place = random.nextInt(i + 1);
            refs[i] = refs[place];
            refs[place] = ref;
        }
        return refs;
    }

    private static boolean copyChunk(Reader in, Writer out) {
        int length = in.i32();
        out.raw(in.array(), in.skip(length), length);
        return in.hasMore();
    }

    @Override
    public void read(long offset, byte[] into, int length) {
        System.arraycopy(file.array(), (int) offset, into, 0, length);
    }

    @Override
    public RuntimeException damaged() {
        return new IllegalArgumentException("damaged");
    }
}
