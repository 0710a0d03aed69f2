package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.routing.Way;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Refs;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * All that one attempt at a transaction asks of the cluster.
 *
 * @param reads what must still be so at the commit
 * @param writes in the order that they were made
 */
public record ChangeSet(List<Access> reads, List<Access> writes, NewObjects created) {
    /** Then its commit leaves nothing in doubt, however it ends. */
    public boolean onlyReads() {
        return writes.isEmpty() && created.count() == 0;
    }

    /** About how much its writes and new objects take. */
    public long writtenBytes() {
        long bytes = created.bytes();
        for (int i = 0; i < writes.size(); i++) bytes += writes.get(i).minBytes();
        return bytes;
    }

    public Way way() {
        Set<Where> all = new HashSet<>();
        for (long object : objects()) all.add(Where.shard(Refs.shard(object)));
        for (int name = 0; name < created.count(); name++) {
            Where place = created.place(name);
            if (place != null) all.add(place.roughly());
        }
        return new Way(all, LongStream.of(channels()).boxed().collect(Collectors.toSet()));
    }

    /** The objects that it checks or changes. */
    Set<Long> objects() {
        Set<Long> objects = new LinkedHashSet<>();
        for (Access read : reads) objects.add(read.object());
        for (Access write : writes) objects.add(write.object());
        objects.remove(Refs.NULL);
        return objects;
    }

    boolean hasRead(long object) {
        return reads.stream().anyMatch(read -> read.object() == object);
    }

    /** X17: whether another attempt could tell from this one what the objects that it changes will be. */
    boolean readsAllThatItWrites() {
        Set<Long> read = new HashSet<>();
        for (Access guard : reads) read.add(guard.object());
        for (Access write : writes) if (!write.isOnFields() || !read.contains(write.object())) return false;
        return !writes.isEmpty();
    }

    /** X9: all that it does with one of them. */
    Optional<ClaimedUse> useOf(long object) {
        return Stream.concat(reads.stream(), writes.stream())
                .filter(access -> access.object() == object)
                .map(Access::use)
                .reduce(ClaimedUse::and);
    }

    /** The channels that it sends to. */
    public long[] channels() {
        Set<Long> distinct = new LinkedHashSet<>();
        for (Access write : writes) if (write instanceof Access.Send) distinct.add(write.object());
        long[] all = new long[distinct.size()];
        int count = 0;
        for (long channel : distinct) all[count++] = channel;
        return all;
    }

    public int[] shardsOfChannels() {
        long[] channels = channels();
        if (channels.length == 1) return new int[] {Refs.shard(channels[0])};
        return LongStream.of(channels).mapToInt(Refs::shard).distinct().toArray();
    }

    /** X6: whether all that it sends is sure to be in the deciding write. A send is prepared only if the home must be elsewhere. */
    public boolean sendsOnlyAtHome() {
        return shardsOfChannels().length <= 1 && !changesRoots();
    }

    boolean changesRoots() {
        for (int i = 0; i < writes.size(); i++) if (writes.get(i) instanceof Access.SetRoot) return true;
        return false;
    }

    /** Whether it sends or acknowledges a message. */
    public boolean usesChannels() {
        for (int i = 0; i < writes.size(); i++) if (writes.get(i).isOnChannel()) return true;
        return false;
    }

    public boolean sends() {
        for (int i = 0; i < writes.size(); i++) if (writes.get(i) instanceof Access.Send) return true;
        return false;
    }

    /** The tables of which it has read only that some keys are absent, and the pages that it appends to unread. */
    Set<Long> tablesOfNewKeys() {
        Set<Long> tables = new HashSet<>();
        for (Access write : writes) if (write instanceof Access.Append) tables.add(write.object());
        for (Access read : reads) if (isOfAbsentKey(read)) tables.add(read.object());
        for (Access read : reads) if (!isOfAbsentKey(read)) tables.remove(read.object());
        return tables;
    }

    private static boolean isOfAbsentKey(Access read) {
        return read instanceof Access.ExpectEntry entry && entry.value() == Refs.NULL;
    }
}
