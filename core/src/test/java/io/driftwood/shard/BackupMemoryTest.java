package io.driftwood.shard;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.backup.BackupHeap;
import io.driftwood.backup.Manifest;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Link;
import io.driftwood.platform.ReadOnlyFile;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupMemoryTest implements ReadOnlyFile, Link {
    private static final int HEAP_BYTES = 48 << 20;

    private final Writer file = new Writer();
    private final SteppedLoop loop = new SteppedLoop(1);
    private final LongSummaryStatistics whileLoading = new LongSummaryStatistics();
    private @Nullable BackupHeap opened;
    private int replies;

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 100, 30_000})
    void anOpenBackupNeverTakesATenthOfItsSizeWhileAllOfItIsReadInAnyOrder(int longs) {
        try (Rig rig = new Rig(1 << 30)) {
            long[] refs = open(rig, longs);
            BackupHeap backup = requireNonNull(opened);
            var memory = new LongSummaryStatistics();
            backup.trace(refs, (_, _) -> memory.accept(backup.residentBytes()));
            backup.close();
            assertEquals(refs.length, memory.getCount());
            assertTrue(memory.getMax() < file.length() / 10, memory.getMax() + " bytes for " + file.length());
        }
    }

    @Test
    void oneRequestThatLooksAtManyLargeObjectsKeepsToTheCache() {
        try (Rig rig = new Rig(1 << 30)) {
            Writer request = new Writer();
            for (long ref : open(rig, 30_000)) request.code(Op.VISIT).i64(ref);
            assertEquals(1, repliesTo(MessageType.READ, new Writer().i64(1).i64(0), request));
            assertTrue(
                    whileLoading.getCount() > 100 && whileLoading.getMax() < file.length() / 4, whileLoading::toString);
            requireNonNull(opened).close();
        }
    }

    /** Only a repeat of the frame shows whether its reply is still there. */
    @Test
    void aLargeReplyThatNobodyClaimsIsNotKept() {
        try (Rig rig = new Rig(1 << 30)) {
            long ref = open(rig, 30_000)[0];
            for (Op op : List.of(Op.VISIT, Op.READ)) {
                Writer head = new Writer().i64(op == Op.VISIT ? 1 : 2).i64(0).i64(0);
                Writer request = new Writer().code(op).i64(ref);
                assertEquals(1, repliesTo(MessageType.WRITE, head, request));
                assertEquals(op == Op.VISIT ? 1 : 0, repliesTo(MessageType.WRITE, head, request));
            }
            requireNonNull(opened).close();
        }
    }

    private int repliesTo(MessageType type, Writer head, Writer request) {
        BackupHeap backup = requireNonNull(opened);
        Writer frame = new Writer().code(type).u16(Rig.SHARD).i32(1).i64(0);
        frame.raw(head.array(), 0, head.length()).bytes(request.toArray());
        replies = 0;
        backup.receive(this, Reader.of(frame.toArray()));
        for (int turn = 0; turn < 10; turn++) {
            backup.endTurn();
            loop.run(1_000_000, () -> {});
        }
        return replies;
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        replies++;
        return true;
    }

    @Override
    public Role role() {
        return Role.PROGRAM;
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public int queuedBytes() {
        return 0;
    }

    private long[] open(Rig rig, int longs) {
        Shard original = rig.newMember();
        long[] refs = fill(original.state().heap, longs);
        var checkpoint = original.beginCheckpoint();
        Writer chunk = new Writer();
        for (boolean hasMore = true; hasMore; file.bytes(chunk.toArray()))
            hasMore = checkpoint.writeChunk(chunk.truncate(0), 1 << 20);
        original.close();
        var manifest = new Manifest(
                "any", rig.context.routes().map(), List.of(new Manifest.ShardFile(Rig.SHARD, file.length(), 0)));
        var backup = new BackupHeap(manifest, "any:1", BackupHeap.usualCacheBytes(manifest), loop, Assertions::fail);
        Reader in = new Reader().wrap(file.array(), 0, file.length());
        backup.add(Rig.SHARD, new PagedShards.IndexedFile(out -> copyChunk(in, out), this));
        backup.settle();
        opened = backup;
        return refs;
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
        if (opened != null) whileLoading.accept(opened.residentBytes());
        System.arraycopy(file.array(), (int) offset, into, 0, length);
    }

    @Override
    public RuntimeException damaged() {
        return new IllegalArgumentException("damaged");
    }
}
