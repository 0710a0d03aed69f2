package io.driftwood.convert;

import io.driftwood.raft.config.Lineage;
import io.driftwood.server.disk.Seal;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an earlier release finds in one data directory. The readers write it, field by field as it is read here. It is small, and
 * has neither the cluster's secret nor any objects but those that are on their way between shards.
 *
 * @param guard the number in the directory's guard, by which a plan knows that no node has run on it since
 * @param address empty if its node has never been in a cluster
 * @param map the one that its node had saved
 * @param committed all that its node knew to be committed, in its own logs and in others
 */
record Survey(
        long guard, Age age, String address, String name, FormerMap map, List<Committed> committed, List<Copy> copies) {
    /**
     * What the file system shows of how old the directory is.
     *
     * @param isCopy whether it was put back from a copy, and so may lack what its node has acknowledged (F5)
     * @param writtenMs when its files were last changed, by its machine's clock
     */
    record Age(boolean isCopy, long writtenMs) {
        static Age of(Path directory) throws IOException {
            long writtenMs = 0;
            for (String file : Seal.measure(directory).keySet()) {
                if (!file.equals(NodeDirectory.GUARD))
                    writtenMs = Math.max(
                            writtenMs,
                            Files.getLastModifiedTime(directory.resolve(file)).toMillis());
            }
            return new Age(Seal.isCopy(directory), writtenMs);
        }

        /** A backup is meant to be a copy, and nothing that came after it counts. */
        Age inBackup() {
            return new Age(false, writtenMs);
        }

        Writer write(Writer out) {
            return out.bool(isCopy).i64(writtenMs);
        }

        static Age read(Reader in) {
            return new Age(in.bool(), in.i64());
        }
    }

    /** A place in a log, and the members that were in force there. */
    record Position(int epoch, int term, long index, Lineage lineage, List<Integer> voters, List<Integer> learners) {
        /** Raft's order of logs by their ends, with the epoch before all. */
        static final Comparator<Position> ORDER = Comparator.comparingInt(Position::epoch)
                .thenComparingInt(Position::term)
                .thenComparingLong(Position::index);

        static Position read(Reader in) {
            return new Position(
                    in.i32(),
                    in.i32(),
                    in.i64(),
                    new Lineage(in.list(each -> new Lineage.Recovery(each.i64(), each.i32()))),
                    in.list(Reader::i32),
                    in.list(Reader::i32));
        }
    }

    record Committed(int group, Position position) {}

    /**
     * A log that is not empty, and what it comes to at its end.
     *
     * @param isWhole false while it is being refilled
     * @param isEndInDoubt whether it may lack the last batch that its node acknowledged, as after a torn write (S12)
     * @param recent the last place that it knows to be committed, each change of members after that, and its end
     */
    record Copy(int group, boolean isWhole, boolean isEndInDoubt, List<Position> recent, Content content) {
        Position end() {
            return recent.getLast();
        }

        static Copy read(Reader in) {
            int group = in.i32();
            return new Copy(
                    group,
                    in.bool(),
                    in.bool(),
                    in.list(Position::read),
                    group == Refs.DIRECTORY
                            ? new OfDirectory(FormerMap.read(in), in.list(Reader::i32), in.i64(), in.i64())
                            : new OfShard(
                                    in.bool(), in.i64(), in.i64(), Extent.read(in), LooseEnds.read(in), in.string()));
        }
    }

    sealed interface Content {}

    /** @param programs those that had neither left nor expired */
    record OfDirectory(FormerMap map, List<Integer> programs, long lastBegunCycle, long lastFullCycle)
            implements Content {}

    /**
     * @param wasUsed whether it has ever had an object
     * @param cycle the latest that it has taken part in, or 0
     * @param firstCycleOfRun its members have not restarted together since it began this one. Its log shows that of no earlier one
     * @param digest of its description. Copies that have the same one are converted to the same state
     */
    record OfShard(boolean wasUsed, long cycle, long firstCycleOfRun, Extent extent, LooseEnds looseEnds, String digest)
            implements Content {}

    /**
     * @param slots how many a shard has ever used
     * @param furthest by shard, the highest slot there that any of its objects points to
     */
    record Extent(int slots, Map<Integer, Integer> furthest) {
        static Extent read(Reader in) {
            int slots = in.i32();
            Map<Integer, Integer> furthest = new TreeMap<>();
            for (int left = in.i32(); left > 0; left--) furthest.put(in.i32(), in.i32());
            return new Extent(slots, furthest);
        }
    }

    /**
     * @param epochs how often each shard has been forced on
     * @param hadLoss whether a forced recovery may ever have lost writes
     * @param awaitsOperator whether one has left copies or nodes that an operator has yet to speak for
     */
    record FormerMap(ClusterMap places, Map<Integer, Integer> epochs, boolean hadLoss, boolean awaitsOperator) {
        private record Shard(int id, int[] nodes, boolean open, long limitBytes, int epoch) {}

        static FormerMap read(Reader in) {
            long cluster = in.i64();
            long version = in.i64();
            List<NodeEntry> nodes =
                    in.list(each -> new NodeEntry(each.i32(), each.string(), each.string(), each.i64(), each.bool()));
            int[] directory = in.ints();
            List<Shard> shards =
                    in.list(each -> new Shard(each.i32(), each.ints(), each.bool(), each.i64(), each.i32()));
            List<ShardEntry> entries = shards.stream()
                    .map(shard -> new ShardEntry(shard.id, shard.nodes, shard.open, shard.limitBytes))
                    .toList();
            ClusterMap places = new ClusterMap(cluster, version, nodes, directory, entries, in.i32())
                    .withNodes(nodes, in.i32())
                    .withShards(entries, in.i32());
            return new FormerMap(
                    places, shards.stream().collect(Collectors.toMap(Shard::id, Shard::epoch)), in.bool(), in.bool());
        }
    }

    static Survey read(long guard, Age age, Reader in) {
        return new Survey(
                guard,
                age,
                in.string(),
                in.string(),
                FormerMap.read(in),
                in.list(each -> new Committed(each.i32(), Position.read(each))),
                in.list(Copy::read));
    }

    @Nullable
    Copy copyOf(int group) {
        return copies.stream().filter(copy -> copy.group == group).findFirst().orElse(null);
    }
}
