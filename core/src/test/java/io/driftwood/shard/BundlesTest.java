package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcCommand;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverAckMessage;
import io.driftwood.wire.message.DeliverMessage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X15: the immutable objects that a commit hangs from one field are read together, from one bundle. */
class BundlesTest {
    private final MemoryBudget budget = new MemoryBudget(MemoryBudget.DEFAULT_BYTES / 64);
    private final Rig rig = new Rig(1 << 30, CollectorSettings.DEFAULT, budget);
    private final long holder = rig.allocate(Refs.NULL);
    /** The fields of every object that has been put. */
    private final Map<Long, long[]> objects = new HashMap<>();

    private int posted;

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void anyPathIsAnsweredAsIfAllWereHere() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            long[] parts = LongStream.generate(() -> random.nextBoolean() ? local() : remote())
                    .limit(random.nextInt(1, 12))
                    .toArray();
            for (long part : parts)
                objects.put(
                        part,
                        LongStream.generate(() -> random.nextInt(4) == 0 ? 0 : parts[random.nextInt(parts.length)])
                                .limit(random.nextInt(4))
                                .toArray());
            store(parts);
            for (int i = 0; i < 10; i++) {
                Writer path = new Writer();
                writeBranch(random, 0, 1 | (random.nextBoolean() ? PathLayout.IMMUTABLE : 0), 4, path);
                assertArrayEquals(expected(parts[0], path.toArray()), follow(holder, path.toArray()));
            }
        }
    }

    @Test
    void aBusyFieldDoesNotPushOthersOutOfTheRing() {
        long other = rig.allocate(Refs.NULL);
        long[] quiet = pair(local(), remote());
        store(other, quiet);
        long bytes = copyBytes();
        for (int i = 0; i < 1000; i++) {
            long[] plan = pair(local(), i % 3 == 0 ? local() : remote());
            store(plan);
            assertArrayEquals(expected(plan[0], chain(2)), follow(holder, chain(2)));
        }
        assertTrue(copyBytes() < 2 * bytes);
        assertArrayEquals(expected(quiet[0], chain(2)), follow(other, chain(2)));
    }

    @Test
    void aListKeepsItsEarlierLinks() {
        long head = Refs.NULL;
        for (int i = 0; i < 5; i++) {
            long link = remote();
            objects.put(link, new long[] {head});
            store(link);
            head = link;
        }
        assertArrayEquals(expected(head, chain(5)), follow(holder, chain(5)));
    }

    @Test
    void aReadThatBeginsAtTheHeadFindsTheRest() {
        long[] parts = pair(local(), remote());
        store(parts);
        assertArrayEquals(expected(parts[1], chain(1)), follow(parts[0], chain(1)));
    }

    @Test
    void aPostThatMayBeFalseIsLeftOut() {
        long[] parts = pair(local(), remote());
        store(parts);
        Reader frame = Reader.of(rig.otherShard.frames.remove());
        frame.skip(3);
        DeliverMessage head = DeliverMessage.read(frame);
        Writer ack = new Writer();
        new DeliverAckMessage(Rig.OTHER_SHARD, head.term(), head.position(), frame.remaining(), false).write(ack);
        rig.fromOtherShard(MessageType.DELIVER_ACK, ack);
        objects.remove(parts[1]);
        assertArrayEquals(expected(parts[0], chain(2)), follow(holder, chain(2)));
    }

    /** L2. The program has all that it was shown exported, stores the second part elsewhere, and the head is then swept. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLocalCollectionSparesWhatABundleHasShown(boolean hasPost) {
        rig.setRoot(holder);
        store(local(), remote(), remote(), remote(), remote());
        // Until it has been read, a bundle is not replaced.
        follow(holder, chain(2));
        long[] parts = {local(), local(), hasPost ? remote() : local()};
        pair(parts[1], parts[2]);
        objects.put(parts[0], new long[] {parts[1]});
        store(parts);
        rig.updateRoots(0, new long[0]);
        follow(holder, chain(3));
        Writer exportAll = new Writer().i64(0).i64(0).bool(true).i32(0).i32(0);
        rig.leader.fromProgram(MessageType.ROOT_UPDATE, 1, rig.program, Reader.of(exportAll.toArray()));
        rig.settle();
        rig.program.frames.clear();
        rig.setRef(holder, 0, Refs.NULL);

        rig.barrierOn(1);
        rig.trace(1);
        Writer marks = new Writer().u16(Rig.OTHER_SHARD).i64(1).i64(1).u8(0);
        rig.fromOtherShard(MessageType.SHARD_MARK, marks.longs(new long[] {parts[1]}));
        while (!rig.poll().passive()) rig.acknowledgeMarks();
        rig.command(new GcCommand.Sweep(1));
        while (!rig.poll().phase().isOver()) rig.nowNs += 1_000_000;
        assertFalse(rig.leader.contains(parts[0]));

        long unshown = rig.allocate();
        rig.updateRoots(0, new long[0]);
        assertFalse(rig.leader.contains(unshown));
        assertTrue(rig.leader.contains(parts[1]));
    }

    private long copyBytes() {
        return budget.usage().get(MemoryBudget.Use.COPIES.ordinal()).bytes();
    }

    private long local() {
        return rig.leaseUnsized(1)[0];
    }

    private long remote() {
        return Refs.of(Rig.OTHER_SHARD, posted++, 1);
    }

    private long[] pair(long first, long second) {
        objects.put(first, new long[] {second});
        objects.put(second, new long[0]);
        return new long[] {first, second};
    }

    private void store(long... parts) {
        store(holder, parts);
    }

    /** Puts them all, and stores the first. */
    private void store(long target, long[] parts) {
        Writer request = CommitRequests.commit();
        CommitWriter.setRef(request, target, 0, parts[0]);
        CommitWriter.beginPuts(request);
        Arrays.stream(parts).sorted().forEach(part -> writeImage(part, CommitWriter.put(request, part)));
        rig.results(request);
    }

    private void writeImage(long part, Writer out) {
        long[] fields = objects.getOrDefault(part, new long[0]);
        out.i64(ObjectLayout.header(0, fields.length, 1, 0) | ObjectLayout.IMMUTABLE);
        for (long field : fields) out.i64(field);
        out.i64(~part);
    }

    private static byte[] chain(int edges) {
        Writer path = new Writer();
        for (int below = edges - 1; below >= 0; below--) PathLayout.writeEdge(path, 0, 1 | PathLayout.IMMUTABLE, below);
        return path.toArray();
    }

    private static void writeBranch(SplittableRandom random, int field, int times, int depth, Writer out) {
        Writer below = new Writer();
        for (int left = depth == 0 ? 0 : random.nextInt(4); left > 0; left--) {
            int kind = random.nextInt(30);
            writeBranch(random, kind == 0 ? PathLayout.EACH : random.nextInt(3), kind < 2 ? 3 : 1, depth - 1, below);
        }
        PathLayout.writeEdge(out, field, times, below.length() / PathLayout.EDGE_BYTES);
        out.raw(below.array(), 0, below.length());
    }

    private byte[] follow(long from, byte[] path) {
        Writer request = new Writer().code(Op.FOLLOW).i64(from).u8(0).u16(path.length / PathLayout.EDGE_BYTES);
        rig.submit(MessageType.READ, List.of(request.raw(path, 0, path.length).toArray()));
        rig.settle();
        Reader reply = rig.nextReply();
        assertEquals(Outcome.OK, Outcome.read(reply));
        return reply.bytes();
    }

    private byte[] expected(long head, byte[] path) {
        Writer out = new Writer();
        expect(head, path, 0, out);
        return out.toArray();
    }

    private boolean expect(long ref, byte[] path, int edge, Writer out) {
        long[] fields = objects.get(ref);
        out.i64(ref).bool(fields != null);
        if (fields == null) return false;
        writeImage(ref, out);
        for (int next = edge + PathLayout.EDGE_BYTES;
                next < PathLayout.end(path, edge);
                next = PathLayout.end(path, next)) {
            if (PathLayout.field(path, next) != PathLayout.EACH) {
                expectChain(ref, path, next, out);
                continue;
            }
            out.u16(fields.length);
            for (long field : fields) expect(field, path, next, out);
        }
        return true;
    }

    private void expectChain(long from, byte[] path, int edge, Writer out) {
        int field = PathLayout.field(path, edge);
        int times = PathLayout.times(path, edge);
        var passed = new HashSet<>(times == 1 ? List.<Long>of() : List.of(from));
        for (long link = from; times-- > 0; ) {
            long[] fields = objects.getOrDefault(link, new long[0]);
            link = field < fields.length ? fields[field] : Refs.NULL;
            if (!passed.add(link)) {
                out.i64(link).bool(false);
                return;
            }
            if (!expect(link, path, edge, out)) return;
        }
    }
}
