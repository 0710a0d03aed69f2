package io.driftwood.shard;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.heap.HeapIndex;
import io.driftwood.heap.HeapPager;
import io.driftwood.platform.ReadOnlyFile;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.commit.Outbox;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The shards of one cut (K1), which serve reads from their checkpoints' files, and show what a restore of those would.
 *
 * <ol>
 *   <li><b>Add</b> each shard, once one pass has checked its file and noted where its objects are (V3). Only its head is loaded.
 *   <li><b>Settle</b> what was under way at the cut, once, by calling each shard directly (V1, V2). The objects that this touches stay in memory.
 *   <li>The shards then lead. They refuse writes and never collect (V4), so every other object can be <b>evicted</b> and read again.
 * </ol>
 */
public final class PagedShards {
    private final Map<Integer, Shard> shards = new TreeMap<>();
    private final List<HeapPager> pagers = new ArrayList<>();
    private final int protocol;

    /** @param protocol the version that programs are to speak. A shard that is behind it is switched first, as in a founding (U3) */
    public PagedShards(int protocol) {
        this.protocol = protocol;
    }

    /** A shard's file that has been found sound. Any thread may make one, and it can be added once. */
    public static final class IndexedFile {
        private final ReadOnlyFile file;
        private final HeapIndex index = new HeapIndex();

        /** The chunks that have no objects. */
        private final List<byte[]> head = new ArrayList<>();

        /**
         * @param chunks appends the next chunk of the file, where each follows its length, and says whether there are more. It throws
         *     before it gives the last if the file is damaged
         */
        public IndexedFile(Predicate<Writer> chunks, ReadOnlyFile file) {
            this.file = file;
            Writer chunk = new Writer();
            Reader in = new Reader();
            long offset = 0;
            for (boolean hasMore = true; hasMore; offset += chunk.length()) {
                hasMore = chunks.test(chunk.truncate(0));
                offset += Integer.BYTES;
                try {
                    if (ShardCheckpoint.hasSlots(in.wrap(chunk.array(), 0, chunk.length()))) index.add(in, offset);
                    else head.add(chunk.toArray());
                } catch (MalformedException e) {
                    throw file.damaged();
                }
            }
        }
    }

    /** @param shard an empty one that has no other member. It is closed with the rest, even if this throws */
    public void add(Shard shard, IndexedFile indexed) {
        ShardState state = shard.state();
        shards.put(state.heap.shard(), shard);
        for (byte[] chunk : indexed.head) shard.restore(Reader.of(chunk));
        state.pager = new HeapPager(state.heap, indexed.index, indexed.file);
        pagers.add(state.pager);
        if (state.protocol < protocol) state.switchTo(protocol);
        state.founding.drop(state);
    }

    /** Call it once, when all have been added. */
    public void settle() {
        for (Shard source : shards.values()) deliver(source.state());
        for (Shard shard : shards.values()) finish(shard.state());
        pagers.forEach(HeapPager::pinAll);
        shards.values().forEach(Shard::startLeading);
    }

    /** V1. A destination may have applied some of them before the cut, and a repeat changes nothing (X2). */
    private void deliver(ShardState source) {
        for (Outbox.Queue queue : source.outbox.queues()) {
            Writer body = new Writer();
            new DeliverMessage(source.heap.shard(), 0, queue.start()).write(body);
            Reader all = queue.from(queue.start(), new Reader());
            body.raw(all.array(), all.position(), all.remaining());
            Shard destination = shards.get(queue.destination);
            // The map that a salvage has made may lack it.
            if (destination != null) destination.state().participant.applyDeliveries(Reader.of(body.toArray()));
            source.outbox.drop(queue.destination, queue.end());
        }
    }

    private static void finish(ShardState state) {
        // V1. A home remembers each commit until its participant has applied it (X7), so these had not committed.
        for (LockTable.Prepared prepared : List.copyOf(state.locks.prepared()))
            state.participant.decide(prepared.id, false);
        // Entries would otherwise end these a few at a time, and change channels that may then be evicted.
        while (state.channels.leases.nextFenced() != null) state.channels.endLeasesDueBy(state.clockMs);
        check(state.channels.leases.count() == 0, "V1: every lease was a fenced program's");
        // V2. An object that is still here can be read, and a forwarder's copy was saved before the forwarder was made
        // (T4).
        state.outgoing.all().clear();
        state.forwarders.needsCensus = false;
        state.mutator.makeReadOnly();
    }

    public @Nullable Shard get(int id) {
        return shards.get(id);
    }

    public Iterable<Shard> all() {
        return shards.values();
    }

    /** The task is run in the middle of requests that load much, and may call {@link #evictDownTo}. */
    public void afterLoads(Runnable task) {
        for (HeapPager pager : pagers) pager.afterLoads(task);
    }

    /** Between two reads: empties the fullest shards, until the objects that can be read again take no more than this. */
    public void evictDownTo(long bytes) {
        while (evictableBytes() > bytes)
            Collections.max(pagers, Comparator.comparingLong(HeapPager::evictableBytes))
                    .evictAll();
    }

    private long evictableBytes() {
        long bytes = 0;
        for (HeapPager pager : pagers) bytes += pager.evictableBytes();
        return bytes;
    }

    /** What the objects in memory and the indexes take. */
    public long residentBytes() {
        return pagers.stream().mapToLong(HeapPager::residentBytes).sum();
    }

    public void close() {
        shards.values().forEach(Shard::close);
        shards.clear();
        pagers.clear();
    }
}
