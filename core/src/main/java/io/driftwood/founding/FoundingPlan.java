package io.driftwood.founding;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.Writer;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that the nodes need to found a cluster. Every node is given the same one.
 *
 * @param identity the new secret, and the first map, which has the new id
 * @param absent the listed nodes that are not given the plan in time, in order. They have no members at first. The founding waits for every other
 * @param sources for each group, the directory too, the copy that it goes on from. That of a group which starts empty has no entries
 */
public record FoundingPlan(
        String name, ClusterIdentity identity, int[] absent, List<ShardCopy> sources, OtherCopies otherCopies) {
    private static final String RECORD = "founding";

    /** What a node does with its copies of shards that were not chosen. */
    public enum OtherCopies implements Coded {
        /** They go on, if they are of the chosen one's past. The files of any other stay until it has been replaced. */
        KEEP(0),
        /** They go at once. That is for data which is kept elsewhere too, and for logs that were not written by Raft. */
        DELETE(1);

        private static final Codes<OtherCopies> CODES = Codes.of(OtherCopies.class);
        private final int code;

        OtherCopies(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /**
     * Makes a plan. The same arguments and the same luck make the same one.
     *
     * @param former the latest map of the former cluster that can be had. Its nodes are those of the new one
     * @param absent the ids of those that will not be given the plan
     * @param copies all that the others have. Those of the directory are ignored
     * @param mayHaveLostWrites the groups whose best copy may lack a confirmed write. If the directory is one, the map may lack
     *     whole shards
     * @throws IllegalArgumentException if no cluster can be founded so
     */
    public static FoundingPlan draw(
            String name,
            ClusterMap former,
            Set<Integer> absent,
            Collection<ShardCopy> copies,
            Set<Integer> mayHaveLostWrites,
            OtherCopies otherCopies,
            RandomGenerator random) {
        var first = new FirstMap(former, absent, copies, mayHaveLostWrites);
        return new FoundingPlan(
                name,
                new ClusterIdentity(ClusterIdentity.drawSecret(random), first.map(drawId(former, random))),
                absent.stream().mapToInt(id -> id).sorted().toArray(),
                first.sources(),
                otherCopies);
    }

    /** It keeps the former cluster's origin, so that tickets which were issued there can still be redeemed. */
    private static long drawId(ClusterMap former, RandomGenerator random) {
        while (true) {
            long drawn = ClusterIdentity.drawId(random);
            long id = drawn - ClusterMap.origin(drawn) + ClusterMap.origin(former.cluster());
            if (id != 0 && id != former.cluster()) return id;
        }
    }

    public ClusterMap map() {
        return identity.map();
    }

    /** The copy that a group goes on from, or null if the new cluster has no such group. */
    public @Nullable ShardCopy sourceOf(int group) {
        return sources.stream()
                .filter(copy -> copy.shard() == group)
                .findFirst()
                .orElse(null);
    }

    public boolean isAbsent(int node) {
        return IntStream.of(absent).anyMatch(each -> each == node);
    }

    /** The same plan for a cluster that does not list the absent nodes. One that comes after all joins as a new node. */
    public FoundingPlan forgetting() {
        ClusterMap map = map();
        List<NodeEntry> present =
                map.nodes().stream().filter(node -> !isAbsent(node.id())).toList();
        ClusterMap without = map.withNodes(present, map.highestNode());
        return new FoundingPlan(
                name, new ClusterIdentity(identity.secret(), without), new int[0], sources, otherCopies);
    }

    /**
     * The same plan for copies of a cluster that may have gone on since. The new cluster takes none of that one's ids (H11), and its
     * new shards skip generations too (H9).
     */
    public FoundingPlan asRestore() {
        Ancestry ancestry = map().ancestry();
        ClusterMap restored = map().withAncestry(
                        ancestry.with(new Salvages(ancestry.salvages().hold(), new long[0])))
                .withFormer(true);
        return new FoundingPlan(name, new ClusterIdentity(identity.secret(), restored), absent, sources, otherCopies);
    }

    /** Switches a node: once this is durable, it founds the new cluster when it next starts, and never again runs the former. */
    public void save(Storage storage, Runnable whenDurable) {
        storage.putRecord(RECORD, encode(), whenDurable);
    }

    /** The same for a directory that no node has open: the files to put in it, by name. */
    public SortedMap<String, byte[]> files(int blockBytes) {
        return Storage.recordFiles(RECORD, encode(), blockBytes);
    }

    /** The plan that was saved on this disk, unless the node has carried out its part. */
    public static @Nullable FoundingPlan pending(Storage storage) {
        return pendingIn(storage::record);
    }

    public static @Nullable FoundingPlan pendingIn(Function<String, byte @Nullable []> records) {
        byte[] saved = records.apply(RECORD);
        return saved == null || saved.length == 0 ? null : read(Reader.of(saved));
    }

    /** The node's logs may change once this is durable. A plan that was found beside changed logs would undo the changes. */
    public static void erase(Storage storage, Runnable whenDurable) {
        storage.putRecord(RECORD, new byte[0], whenDurable);
    }

    private byte[] encode() {
        Writer out = new Writer();
        write(out);
        return out.toArray();
    }

    public void write(Writer out) {
        identity.write(out.string(name));
        out.ints(absent).list(sources, ShardCopy::write).code(otherCopies);
    }

    public static FoundingPlan read(Reader in) {
        return new FoundingPlan(
                in.string(), ClusterIdentity.read(in), in.ints(), in.list(ShardCopy::read), OtherCopies.CODES.read(in));
    }
}
