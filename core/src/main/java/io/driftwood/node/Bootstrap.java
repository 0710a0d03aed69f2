package io.driftwood.node;

import static java.util.Comparator.comparing;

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
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a seed without a map has heard from the other seeds. When all of them have none, and an operator has told each
 * to found a cluster, they agree on its id, and the first few start the directory, whose first entry makes it so.
 *
 * <p>F1: the order is never saved, so no restart can found a cluster. F2: the id is, before any log is begun, so that such
 * a log is never taken into another cluster. After a crash the seeds are told again, and go on from the best log.
 */
final class Bootstrap {
    private static final int MIN_SEEDS = 3;
    private static final int DIRECTORY_MEMBERS = 5;

    /**
     * A node's word that it has no map.
     *
     * @param blank whether it has none of the directory's log either
     * @param term the latest of the directory that it has heard of
     * @param name of the cluster that it is set up for
     * @param ordered whether this incarnation has been told to found it
     * @param founding the id that it has saved for it, or 0
     */
    record SeedReport(
            NodeEntry node,
            long incarnation,
            boolean blank,
            long term,
            List<String> seeds,
            String name,
            boolean ordered,
            long founding) {
        void write(Writer out) {
            node.write(out);
            out.i64(incarnation).bool(blank).i64(term).list(seeds, (seed, to) -> to.string(seed));
            out.string(name).bool(ordered).i64(founding);
        }

        static SeedReport read(Reader in) {
            return new SeedReport(
                    NodeEntry.read(in),
                    in.i64(),
                    in.bool(),
                    in.i64(),
                    in.list(Reader::string),
                    in.string(),
                    in.bool(),
                    in.i64());
        }
    }

    private final List<String> seeds;
    private final String address;
    private final String name;
    private final Map<String, SeedReport> unformed = new HashMap<>();

    Bootstrap(SeedReport self) {
        seeds = self.seeds;
        address = self.node.address();
        name = self.name;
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

    /** The other seeds that have answered. */
    List<SeedReport> others() {
        return reports().filter(seed -> !seed.node.address().equals(address)).toList();
    }

    private Stream<SeedReport> reports() {
        return seeds.stream().map(unformed::get).filter(Objects::nonNull);
    }

    private boolean agrees(SeedReport seed) {
        return seed.seeds.equals(seeds) && seed.name.equals(name);
    }

    private boolean mayFound() {
        return id() != 0
                && seeds.size() >= MIN_SEEDS
                && reports().filter(seed -> agrees(seed) && seed.ordered).count() == seeds.size();
    }

    /** The id that this seed should save for the new cluster, which may be the one that it has. 0 if there is none yet. */
    long chooseClusterId(RandomGenerator random) {
        if (!mayFound()) return 0;
        SeedReport self = seed(id());
        if (self.founding != 0 && !self.blank) return self.founding;
        // All follow the first seed that has a log, or else the first that has an id.
        Optional<SeedReport> leading =
                reports().filter(seed -> seed.founding != 0).min(comparing(SeedReport::blank));
        if (leading.isPresent()) return leading.get().founding;
        // A log with no id has lost its records, and may hold a map, which then says what the id is.
        return id() == 1 && reports().allMatch(SeedReport::blank) ? ClusterIdentity.drawId(random) : 0;
    }

    private boolean haveAllSavedOneId() {
        long founding = seed(id()).founding;
        return reports().allMatch(seed -> seed.founding == founding)
                && (founding != 0 || !reports().allMatch(SeedReport::blank));
    }

    /** Where the directory starts, or null if a cluster may not form (yet). */
    @Nullable
    GroupPlacement directory() {
        if (!mayFound() || !haveAllSavedOneId()) return null;
        List<Identity> founders = new ArrayList<>();
        for (int node : founders()) founders.add(new Identity(node, seed(node).incarnation));
        // Only the first seed writes the first entry, and only if nobody has one. Seeds that each wrote their own could
        // name different incarnations, and so count different majorities. The others name just one founder, too few to
        // start on, which tells replication that their empty disks are new and not lost.
        boolean founds = id() == 1 && reports().allMatch(SeedReport::blank);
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

    ClusterIdentity draft(RandomGenerator random, int protocol) {
        List<NodeEntry> nodes = new ArrayList<>();
        for (int id = 1; id <= seeds.size(); id++) {
            NodeEntry node = seed(id).node;
            nodes.add(node.withId(id));
        }
        long cluster = seed(id()).founding != 0 ? seed(id()).founding : ClusterIdentity.drawId(random);
        return new ClusterIdentity(
                ClusterIdentity.drawSecret(random),
                new ClusterMap(cluster, 1, List.copyOf(nodes), founders(), List.of(), 0).withProtocol(protocol));
    }

    /** Why no order could make the seeds found a cluster now, as far as this one has heard; or empty. */
    String objection() {
        if (id() == 0) return "This node is not one of its own seeds " + seeds + ".";
        if (seeds.size() < MIN_SEEDS) return "Founding a cluster takes at least three seeds.";
        for (SeedReport seed : others()) {
            String start = "No cluster can form: seed " + seed.node.address();
            if (!seed.name.equals(name))
                return start + " is set up for the cluster '" + seed.name + "', not '" + name + "'.";
            if (!agrees(seed)) return start + " lists the seeds " + seed.seeds + ", not " + seeds + ".";
        }
        return "";
    }

    /** Why this node is in no cluster yet. */
    String obstacle() {
        String start = "This node has not found the cluster '" + name + "'. ";
        if (id() != 0 && !objection().isEmpty()) return start + objection();
        List<String> silent =
                seeds.stream().filter(seed -> !unformed.containsKey(seed)).toList();
        if (!silent.isEmpty())
            return start + "It has no answer from the seeds " + silent + ", which must advertise just those addresses.";
        if (reports().allMatch(SeedReport::ordered)) return start + "The seeds are founding it.";
        return start
                + "No seed knows it. If it exists, start its other nodes, and see that the seeds have the right data"
                + " directories. Only if it is new, run `driftwood init`.";
    }
}
