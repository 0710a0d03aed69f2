package io.driftwood.node;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a seed without a map has heard from the other seeds. When all of them have none, the first few start the
 * directory, and its first entry decides the cluster's id. Nothing is decided here, so a crash can neither make two
 * clusters nor leave half of one: the seeds hear from its new incarnation, and start again from the best log.
 */
final class Bootstrap {
    private static final int MIN_SEEDS = 3;
    private static final int DIRECTORY_MEMBERS = 5;

    /**
     * A node's word that it has no map.
     *
     * @param blank whether it has none of the directory's log either
     * @param term the latest of the directory that it has heard of
     */
    record SeedReport(NodeEntry node, long incarnation, boolean blank, long term, List<String> seeds) {
        void write(Writer out) {
            node.write(out);
            out.i64(incarnation).bool(blank).i64(term).list(seeds, (seed, to) -> to.string(seed));
        }

        static SeedReport read(Reader in) {
            return new SeedReport(NodeEntry.read(in), in.i64(), in.bool(), in.i64(), in.list(Reader::string));
        }
    }

    private final List<String> seeds;
    private final String address;
    private final Map<String, SeedReport> unformed = new HashMap<>();

    Bootstrap(SeedReport self) {
        seeds = self.seeds;
        address = self.node.address();
        heard(self);
    }

    void heard(SeedReport seed) {
        if (seeds.contains(seed.node.address())) unformed.put(seed.node.address(), seed);
    }

    /** This node's id in a cluster that forms now, or 0 if it is not a seed. */
    int id() {
        return seeds.indexOf(address) + 1;
    }

    @Nullable
    String addressOf(int node) {
        return node >= 1 && node <= seeds.size() ? seeds.get(node - 1) : null;
    }

    private boolean agrees(String seed) {
        SeedReport heard = unformed.get(seed);
        return heard != null && heard.seeds.equals(seeds);
    }

    /** Where the directory starts, or null if a cluster may not form (yet). */
    @Nullable
    GroupPlacement directory() {
        if (id() == 0 || seeds.size() < MIN_SEEDS || !seeds.stream().allMatch(this::agrees)) return null;
        List<Identity> founders = new ArrayList<>();
        for (int node : founders()) founders.add(new Identity(node, seed(node).incarnation));
        // Only the first seed writes the first entry, and only if nobody has one. Seeds that each wrote their own could
        // name different incarnations, and so count different majorities. The others name just one founder, too few to
        // start on, which tells replication that their empty disks are new and not lost.
        boolean founds = id() == 1 && seeds.stream().map(unformed::get).allMatch(SeedReport::blank);
        return GroupPlacement.of(founders(), 0, founds ? founders : founders.subList(0, 1));
    }

    /** The first seed may have been elected once already, and lost its disk with its first entries still in flight. */
    long latestTerm() {
        return unformed.values().stream().mapToLong(SeedReport::term).max().orElse(0);
    }

    private int[] founders() {
        return seeds.size() >= DIRECTORY_MEMBERS ? new int[] {1, 2, 3, 4, 5} : new int[] {1, 2, 3};
    }

    private SeedReport seed(int node) {
        return Objects.requireNonNull(unformed.get(seeds.get(node - 1)));
    }

    ClusterIdentity draft(RandomGenerator random) {
        List<NodeEntry> nodes = new ArrayList<>();
        for (int id = 1; id <= seeds.size(); id++) {
            NodeEntry node = seed(id).node;
            nodes.add(new NodeEntry(id, node.address(), node.host(), node.memoryLimitBytes(), false));
        }
        byte[] secret = new byte[ClusterIdentity.SECRET_BYTES];
        random.nextBytes(secret);
        // 53 bits, so that it is still the same number after a trip through JSON.
        long cluster = random.nextLong(1, 1L << 53);
        return new ClusterIdentity(secret, new ClusterMap(cluster, 1, List.copyOf(nodes), founders(), List.of(), 0));
    }

    /** Why this node is in no cluster yet. */
    String obstacle() {
        for (String seed : seeds) {
            SeedReport heard = unformed.get(seed);
            if (id() != 0 && heard != null && !agrees(seed))
                return "No cluster can form: seed " + seed + " lists the seeds " + heard.seeds + ", not " + seeds + ".";
        }
        List<String> silent =
                seeds.stream().filter(seed -> !unformed.containsKey(seed)).toList();
        String start = "This node has not found a cluster. ";
        if (!silent.isEmpty())
            return start + "It has no answer from the seeds " + silent + ", which must advertise just those addresses.";
        if (id() != 0 && seeds.size() < MIN_SEEDS) return start + "Forming one takes at least three seeds.";
        return start + "The seeds are forming one.";
    }
}
