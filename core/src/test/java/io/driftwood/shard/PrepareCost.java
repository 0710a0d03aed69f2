package io.driftwood.shard;

import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * What one member takes to apply a prepare and its decision, when that books voyages and, if it is "indexed", edits leaves too. It
 * records a log, and times new members as they apply it. It is a measurement, not a test: journal/lock-table.md says how to run it.
 */
final class PrepareCost implements ShardObserver {
    private static final int VOYAGES = 700;
    private static final int LEAVES = 6000;
    private static final int KEYS_OF_A_LEAF = 80;
    private static final int TURNS = 5000;
    private static final int PER_TURN = 20;
    private static final int TURNS_UNDECIDED = 8;

    private final Rig rig = new Rig(1 << 30);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> entries = new ArrayList<>();
    private final long[] voyages = new long[VOYAGES];
    private final long[] leaves = new long[LEAVES];
    private final boolean[] hasKey = new boolean[LEAVES * KEYS_OF_A_LEAF];
    private final CRC32C replies = new CRC32C();
    private final boolean isIndexed;
    private int prepared;

    private PrepareCost(boolean isIndexed) {
        this.isIndexed = isIndexed;
        rig.leaderObserver = this;
        rig.collects = false;
    }

    public static void main(String[] arguments) {
        PrepareCost cost = new PrepareCost(List.of(arguments).contains("indexed"));
        cost.load();
        int loaded = cost.entries.size();
        for (int turn = 0; turn < TURNS; turn++) cost.turn(turn);
        long[] eachNs = new long[15];
        Arrays.setAll(eachNs, _ -> cost.replay(loaded) / (TURNS * PER_TURN));
        Arrays.sort(eachNs);
        // A run is deterministic, so two builds that behave alike print the same checksums.
        System.out.printf(
                "prepared=%d replies=%d digest=%d best_ns=%d median_ns=%d%n",
                cost.prepared, cost.replies.getValue(), cost.rig.follower.digest(), eachNs[0], eachNs[7]);
    }

    @Override
    public void applying(int shard, long count, byte[] entry, int offset, int length) {
        entries.add(Arrays.copyOfRange(entry, offset, offset + length));
    }

    private long replay(int untimed) {
        Shard member = rig.newMember();
        for (byte[] entry : entries.subList(0, untimed)) member.apply(Reader.of(entry));
        long beforeNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (byte[] entry : entries.subList(untimed, entries.size())) member.apply(Reader.of(entry));
        long spentNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeNs;
        member.close();
        return spentNs;
    }

    private void load() {
        Arrays.setAll(voyages, _ -> allocate(ModelObject.empty(0, 1, 6)));
        for (int leaf = 0; leaf < LEAVES; leaf++) {
            List<byte[]> blobs = new ArrayList<>(List.of(key(leaf * KEYS_OF_A_LEAF)));
            for (int key = leaf * KEYS_OF_A_LEAF; key < (leaf + 1) * KEYS_OF_A_LEAF; key++) {
                hasKey[key] = random.nextBoolean();
                if (hasKey[key]) blobs.add(key(key));
            }
            List<Long> values = Collections.nCopies(blobs.size() - 1, Rig.REMOTE);
            blobs.add(key((leaf + 1) * KEYS_OF_A_LEAF));
            leaves[leaf] = allocate(new ModelObject(3, values, List.of(7L), blobs));
        }
    }

    private long allocate(ModelObject object) {
        return rig.results(object.write(new Writer().code(Op.ALLOCATE))).i64();
    }

    /** As an index's: a value that many share, and then the order's own key. */
    private static byte[] key(int number) {
        return ByteBuffer.allocate(22)
                .put((byte) 0)
                .putLong(number / 200)
                .putLong(number)
                .array();
    }

    private void turn(int turn) {
        List<int[]> keys = IntStream.range(0, PER_TURN)
                .mapToObj(_ -> random.ints(isIndexed ? 3 : 0, 0, hasKey.length).toArray())
                .toList();
        List<byte[]> requests = new ArrayList<>();
        for (int i = 0; i < PER_TURN; i++) requests.add(prepare(1 + (long) turn * PER_TURN + i, keys.get(i)));
        rig.submit(MessageType.WRITE, requests);
        if (turn >= TURNS_UNDECIDED) {
            long first = 1 + (long) (turn - TURNS_UNDECIDED) * PER_TURN;
            Writer decisions = CommitRequests.decision(DeliveryKind.COMMIT, first);
            for (int i = 1; i < PER_TURN; i++)
                new TransactionId(1, first + i).write(decisions.code(DeliveryKind.COMMIT));
            rig.fromOtherShard(MessageType.DELIVER, decisions);
        }
        rig.settle();
        rig.otherShard.frames.clear();
        Reader reply = rig.nextReply();
        replies.update(reply.array(), reply.position(), reply.remaining());
        for (int i = 0; i < PER_TURN; i++, reply.bytes()) {
            if (Outcome.read(reply) != Outcome.OK) continue;
            prepared++;
            for (int key : keys.get(i)) hasKey[key] = !hasKey[key];
        }
    }

    /** It gives up its room on one voyage, books another, and adds or removes some keys. */
    private byte[] prepare(long transaction, int[] keys) {
        Writer request = CommitRequests.prepare(transaction);
        TreeMap<Long, Writer> edits = new TreeMap<>();
        for (int delta : new int[] {-1, 1}) {
            long voyage = voyages[random.nextInt(VOYAGES)];
            if (delta > 0) CommitWriter.expectLong(request, voyage, 0, 0);
            CommitWriter.addWithin(edits.computeIfAbsent(voyage, _ -> new Writer()), voyage, 1, delta, -9999, 9999);
        }
        for (int key : keys) {
            long leaf = leaves[key / KEYS_OF_A_LEAF];
            CommitWriter.expectLong(request, leaf, 0, 7);
            CommitWriter.expectEntry(request, leaf, key(key), hasKey[key] ? Rig.REMOTE : Refs.NULL);
            Writer edit = edits.computeIfAbsent(leaf, _ -> new Writer());
            CommitWriter.setEntry(edit, leaf, key(key), 255, hasKey[key] ? Refs.NULL : Rig.REMOTE);
        }
        for (Writer edit : edits.values()) request.raw(edit.array(), 0, edit.length());
        return request.toArray();
    }
}
