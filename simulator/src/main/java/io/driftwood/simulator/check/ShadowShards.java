package io.driftwood.simulator.check;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.TurnBudget;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.raft.Group;
import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardContext;
import io.driftwood.shard.ShardObserver;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A copy of every shard that no fault can touch. It applies each entry just before the first member to do so, and so is
 * the committed state. A member that later applies something else under that number has lost a committed entry.
 */
public final class ShadowShards implements AutoCloseable {
    private final World world;
    private final ShardContext context;
    private final Map<Integer, Shadow> shadows = new TreeMap<>();

    /** Freed, but so far only by followers, from which no program can read. A leader may be slower to apply. */
    private final Set<Long> freedUnseen = new HashSet<>();

    private int heldEra;

    // The latest salvage's cluster, and what was held before it.
    private long salvaged;
    private int formerHeldEra;
    private int digestEvery = 16;
    private long entries;
    private boolean compares = true;
    private boolean keepsHistory = true;
    private ShardObserver watcher = ShardObserver.NONE;
    private BiConsumer<Integer, Shard> afterEachEntry = (_, _) -> {};
    private final Set<Long> freed = new HashSet<>();
    private final Set<Free> frees = new HashSet<>();

    private record Free(long ref, int entry) {}

    /** Those of the cluster on whose data this one was founded. */
    private @Nullable ShadowShards former;

    private static final class Shadow {
        final Shard shard;
        final List<byte[]> entries = new ArrayList<>();

        /** What the digest was just before some of the entries. */
        final Map<Long, Long> digests = new HashMap<>();

        /** Whether it has an entry that the former cluster had not committed. */
        boolean hasGoneOn;

        Shadow(Shard shard) {
            this.shard = shard;
        }
    }

    public ShadowShards(World world, CollectorSettings settings) {
        this.world = world;
        ShardObserver relay = new ShardObserver() {
            @Override
            public void freeing(long ref, boolean locally) {
                freedUnseen.add(ref);
                if (keepsHistory) {
                    freed.add(ref);
                    frees.add(new Free(
                            ref,
                            Objects.requireNonNull(shadows.get(Refs.shard(ref)))
                                    .entries
                                    .size()));
                }
                watcher.freeing(ref, locally);
            }
        };
        Routes nowhere = new Routes(_ -> {
            throw new AssertionError("a shadow sends nothing");
        });
        this.context = new ShardContext(
                new Stillness(),
                nowhere,
                settings,
                relay,
                new MemoryBudget(),
                new TurnBudget(),
                new VersionRange(VersionRange.FIRST, Character.MAX_VALUE),
                DirectorySettings.DEFAULT::tableBytesOfNode,
                () -> 0,
                0);
    }

    /** The shadows of a cluster that is founded on copies of these shards, of any time. */
    public ShadowShards successor() {
        var next = new ShadowShards(world, context.settings());
        next.former = this;
        return next;
    }

    /** A founded cluster's members go on from checkpoints of the former, each from its own. What is in those was committed there. */
    private void inherit(int id, Shadow shadow, long count, byte[] next) {
        if (former == null || shadow.hasGoneOn) return;
        while (shadow.entries.size() < count - 1) {
            byte[] entry = former.entry(id, shadow.entries.size());
            if (entry == null) return;
            shadow.entries.add(entry);
            shadow.shard.apply(Reader.of(entry));
        }
        if (count > shadow.entries.size()) shadow.hasGoneOn = !Arrays.equals(next, former.entry(id, (int) count - 1));
    }

    private byte @Nullable [] entry(int shard, int place) {
        Shadow shadow = shadows.get(shard);
        if (shadow != null && place < shadow.entries.size()) return shadow.entries.get(place);
        return former == null || (shadow != null && shadow.hasGoneOn) ? null : former.entry(shard, place);
    }

    /** The listener, in place of any before, is given a shard and its number whenever that has committed an entry. */
    public void afterEachEntry(BiConsumer<Integer, Shard> listener) {
        afterEachEntry = listener;
    }

    public boolean hasEverHad(long ref) {
        return freed.contains(ref) || contains(ref);
    }

    /** The watcher is told of each free once, when it is first applied. */
    public void watch(ShardObserver frees) {
        watcher = frees;
    }

    /** Compares members with the shadow at every entry from now on, and not only at some. */
    public void compareAlways() {
        digestEvery = 1;
    }

    /** For a long run on a heap of some size, since each comparison reads the whole of a shard. */
    public void compareSeldom() {
        digestEvery = 4096;
    }

    /** For a long run on which nothing is founded: keeps only a checksum of each entry, and no list of what was freed. */
    public void keepNoHistory() {
        keepsHistory = false;
    }

    /** How many entries a checkpoint has, given its chunks, each after its length. */
    public long entriesIn(int id, Reader chunks) {
        Shard shard = new Shard(new Bystander(id), context);
        while (chunks.hasMore()) shard.restore(Reader.of(chunks.bytes()));
        shard.close();
        return shard.entries();
    }

    /** What a node's shards must tell. It can find them, except while they are being loaded. */
    public ShardObserver witnessOf(String node, IntFunction<@Nullable Shard> members, LongConsumer freed) {
        Int2IntHashMap applied = new Int2IntHashMap(0);
        return new ShardObserver() {
            @Override
            public void applying(int shard, long count, byte[] entry, int offset, int length) {
                if (!compares) return;
                if (count > applied.put(shard, (int) count) + 1) world.count("members: went on from a checkpoint");
                Shadow shadow = shadows.computeIfAbsent(shard, id -> new Shadow(new Shard(new Bystander(id), context)));
                byte[] bytes = keepsHistory
                        ? Arrays.copyOfRange(entry, offset, offset + length)
                        : checksum(entry, offset, length);
                inherit(shard, shadow, count, bytes);
                if (count == shadow.entries.size() + 1) {
                    if (count % digestEvery == 0) shadow.digests.put(count, shadow.shard.digest());
                    shadow.entries.add(bytes);
                    entries++;
                    shadow.shard.apply(new Reader().wrap(entry, offset, length));
                    afterEachEntry.accept(shard, shadow.shard);
                } else if (count > shadow.entries.size()
                        || !Arrays.equals(shadow.entries.get((int) count - 1), bytes)) {
                    world.fail(
                            "a committed entry was lost",
                            node + " applies another entry " + count + " of shard " + shard);
                }
                Long digest = shadow.digests.get(count);
                Shard member = digest == null ? null : members.apply(shard);
                if (digest != null && member != null && !digest.equals(member.digest()))
                    world.fail("members disagree", node + " differs before entry " + count + " of shard " + shard);
            }

            @Override
            public void freeing(long ref, boolean locally) {
                // T7: a founding may give a freed forwarder its slot again, and a member may replay the free after
                // that.
                if (compares && contains(ref) && !frees.contains(new Free(ref, applied.get(Refs.shard(ref)))))
                    world.fail("members disagree", "only " + node + " frees " + Refs.format(ref));
                freed.accept(ref);
            }
        };
    }

    private static byte[] checksum(byte[] entry, int offset, int length) {
        var crc = new CRC32C();
        crc.update(entry, offset, length);
        return ByteBuffer.allocate(Long.BYTES).putLong(crc.getValue()).array();
    }

    /** How many entries have been committed, in all shards. */
    public long entries() {
        return entries;
    }

    public @Nullable Shard shard(int id) {
        Shadow shadow = shadows.get(id);
        return shadow == null ? null : shadow.shard;
    }

    public boolean contains(long ref) {
        Shard shard = shard(Refs.shard(ref));
        return shard != null && shard.contains(ref);
    }

    /** Whether a read that begins now may find the object: it is there, or nobody can have seen it go. */
    public boolean mayBeFound(long ref) {
        return contains(ref) || freedUnseen.contains(ref);
    }

    /** A program has been told that the object is gone, or may have been. */
    public void seenGone(long ref) {
        freedUnseen.remove(ref);
    }

    /** After each of a node's turns, which is when its replies leave. The function gives the shards that it leads. */
    public void seenAtLeaders(IntFunction<@Nullable Shard> led) {
        freedUnseen.removeIf(ref -> {
            Shard leader = led.apply(Refs.shard(ref));
            return leader != null && !leader.contains(ref);
        });
    }

    public long[] edges(long ref) {
        Shard shard = shard(Refs.shard(ref));
        return shard == null ? new long[0] : shard.edges(ref);
    }

    /** Wherever it has moved to. False if it is not there, or is still a blank. */
    public boolean isImmutable(long ref) {
        return ObjectLayout.isImmutable(Bytes.i64(image(ref), 0));
    }

    /** Wherever it has moved to. */
    public int typeOf(long ref) {
        return ObjectLayout.type(Bytes.i64(image(ref), 0));
    }

    /** Wherever it has moved to. 0 if it has none. */
    public long firstLong(long ref) {
        byte[] image = image(ref);
        long header = Bytes.i64(image, 0);
        return ObjectLayout.longs(header) == 0 ? 0 : Bytes.i64(image, ObjectLayout.longOffset(header, 0));
    }

    /** The shard that it is on, wherever it has moved to. */
    public int shardOf(long ref) {
        return Refs.shard(locate(ref));
    }

    private long locate(long ref) {
        boolean hasMoved = typeAt(ref) == ObjectLayout.FORWARDER;
        return hasMoved ? locate(edges(ref)[0]) : ref;
    }

    /** Of what is in that very slot, which may be a forwarder. */
    public int typeAt(long ref) {
        return ObjectLayout.type(Bytes.i64(imageAt(ref), 0));
    }

    private byte[] image(long ref) {
        return imageAt(locate(ref));
    }

    private byte[] imageAt(long ref) {
        Shard shard = shard(Refs.shard(ref));
        if (shard == null || !shard.contains(ref)) return new byte[Long.BYTES];
        Writer out = new Writer();
        shard.copyImage(ref, out);
        return out.array();
    }

    /** Whether no shard holds a lock, or has anything to deliver. */
    public boolean haveNoTransactions() {
        return shadows.values().stream()
                .allMatch(shadow -> shadow.shard.preparedTransactions() == 0 && shadow.shard.undeliveredBytes() == 0);
    }

    public boolean haveNoLeases() {
        return shadows.values().stream().allMatch(shadow -> shadow.shard.leasedMessages() == 0);
    }

    public LongArrayList objects() {
        LongArrayList all = new LongArrayList();
        for (Shadow shadow : shadows.values()) for (long ref : shadow.shard.objects()) all.addLong(ref);
        return all;
    }

    /** H10: the operator has been promised that objects of earlier eras than this are kept. What the shards believe has no say. */
    public void holdBefore(int era) {
        heldEra = era;
        formerHeldEra = Math.min(formerHeldEra, era);
    }

    /** Call it before that salvage's {@link #holdBefore}. */
    public void salvagedAs(long cluster) {
        salvaged = cluster;
        formerHeldEra = heldEra;
    }

    public boolean hasHold() {
        return heldEra > 0;
    }

    public LongArrayList held() {
        return heldBefore(heldEra);
    }

    /** What that shard must keep. Until its first step of the founding, its log is the former cluster's, and may have that one's sweep. */
    LongArrayList heldAt(int id) {
        Shard shard = shard(id);
        return heldBefore(shard == null || shard.hasEnteredFoundingOf(salvaged) ? heldEra : formerHeldEra);
    }

    private LongArrayList heldBefore(int era) {
        LongArrayList held = era > 0 ? objects() : new LongArrayList();
        held.removeIfLong(ref -> Refs.era(ref) >= era);
        return held;
    }

    public LongArrayList pins() {
        LongArrayList all = new LongArrayList();
        for (Shadow shadow : shadows.values()) for (long ref : shadow.shard.pins()) all.addLong(ref);
        return all;
    }

    /** For a cluster that is meant to lose writes, or to have two pasts at once. No member is compared with anything from now on. */
    public void stopComparing() {
        compares = false;
    }

    /** For a cluster that is meant to go back in time. Its members must then replay their logs from the start. */
    public void forgetAll() {
        for (Shadow shadow : shadows.values()) shadow.shard.close();
        shadows.clear();
    }

    @Override
    public void close() {
        for (Shadow shadow : shadows.values()) shadow.shard.close();
    }

    /** A member that never leads. */
    private record Bystander(int id) implements Group {
        @Override
        public boolean isLeading() {
            return false;
        }

        @Override
        public long term() {
            return 0;
        }

        @Override
        public int leaderNode() {
            return 0;
        }

        @Override
        public boolean canPropose() {
            return false;
        }

        @Override
        public void propose(byte[] entry, int length) {
            throw new AssertionError("only a leader proposes");
        }

        @Override
        public long[] quorumPeers() {
            return new long[0];
        }

        @Override
        public void confirm(Runnable task) {
            throw new AssertionError("only a leader is confirmed");
        }
    }

    /** Applying an entry must depend on neither time nor luck. */
    private static final class Stillness implements Loop {
        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            throw new AssertionError("a follower set a timer");
        }

        @Override
        public RandomGenerator random() {
            throw new AssertionError("a follower drew a random number");
        }
    }
}
