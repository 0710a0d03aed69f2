package io.driftwood.convert;

import io.driftwood.convert.ConversionPlan.Chosen;
import io.driftwood.convert.ConversionPlan.Share;
import io.driftwood.convert.Survey.Committed;
import io.driftwood.convert.Survey.Copy;
import io.driftwood.convert.Survey.FormerMap;
import io.driftwood.convert.Survey.OfDirectory;
import io.driftwood.convert.Survey.OfShard;
import io.driftwood.convert.Survey.Position;
import io.driftwood.founding.FoundingDisk;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.founding.ShardCopy;
import io.driftwood.node.NodeSettings;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a {@link ConversionPlan} from the surveys of a cluster's directories, or says why there can be none. */
final class ConversionPlanner {
    private final List<Survey> surveys;
    private final @Nullable OfDirectory directory;
    private final FormerMap former;
    private final ClusterMap map;
    private final NavigableMap<Integer, Survey> byNode = new TreeMap<>();
    private final NavigableSet<Integer> absent = new TreeSet<>();
    private final NavigableMap<Integer, CopyChoice> choices = new TreeMap<>();

    /** @param without the addresses of nodes whose directories the operator knows to be missing */
    ConversionPlanner(List<Survey> surveys, Set<String> without) {
        this.surveys = surveys;
        checkOneCluster();
        directory = (OfDirectory) surveys.stream()
                .map(survey -> survey.copyOf(Refs.DIRECTORY))
                .filter(Objects::nonNull)
                .max(Comparator.comparing(Copy::end, Position.ORDER))
                .map(Copy::content)
                .orElse(null);
        former = Stream.concat(
                        Stream.ofNullable(directory).map(OfDirectory::map),
                        surveys.stream().map(Survey::map))
                .max(Comparator.comparingLong(each -> each.places().version()))
                .orElseThrow();
        map = former.places();
        if (map.cluster() == 0) throw new ConversionException("no cluster was ever founded on these directories");
        if (former.awaitsOperator())
            throw new ConversionException(
                    "a forced recovery has left something for an operator to decide. " + CopyChoice.ASK_THE_RELEASE);
        listNodes(without);
        for (int shard : shardsInUse()) choices.put(shard, choose(shard));
        var chosen = choices.values().stream().map(CopyChoice::copy).toList();
        OneStop.check(CopyChoice.copiesOf(Refs.DIRECTORY, byNode), committedIn(Refs.DIRECTORY), chosen);
        if (!former.hadLoss()) OneStop.checkReferences(chosen);
    }

    /** See {@link OneStop#checkStoppedTogether}. */
    void checkStoppedTogether() {
        OneStop.checkStoppedTogether(
                choices.values().stream().map(CopyChoice::copy).toList(), byNode.values());
    }

    private void checkOneCluster() {
        Map<String, Survey> byAddress = new HashMap<>();
        Map<Long, Survey> byCluster = new TreeMap<>();
        for (Survey survey : surveys) {
            if (!survey.address().isEmpty() && byAddress.put(survey.address(), survey) != null)
                throw new ConversionException("two of the directories are of the node at " + survey.address());
            long cluster = survey.map().places().cluster();
            if (cluster != 0) byCluster.putIfAbsent(cluster, survey);
        }
        if (byCluster.size() > 1)
            throw new ConversionException("the directories of "
                    + byCluster.values().stream().map(Survey::address).collect(Collectors.joining(" and "))
                    + " are of different clusters");
    }

    private void listNodes(Set<String> without) {
        for (String address : without) {
            if (map.nodeAt(address) == null)
                throw new ConversionException("--without names " + address + ", and the cluster has no such node");
        }
        for (Survey survey : surveys) {
            NodeEntry node = map.nodeAt(survey.address());
            // A disk may have been lost since it was surveyed.
            if (node != null && !without.contains(node.address())) byNode.put(node.id(), survey);
        }
        List<String> missing = new ArrayList<>();
        for (NodeEntry node : map.nodes()) {
            if (byNode.containsKey(node.id())) continue;
            absent.add(node.id());
            if (!without.contains(node.address())) missing.add(node.address());
        }
        if (!missing.isEmpty())
            throw new ConversionException(
                    "the cluster has nodes whose data is not among this. If that can't be had, add --without "
                            + String.join(",", missing));
    }

    /** A map may be too old to know that a shard has opened, but one that has had an object has. */
    private NavigableSet<Integer> shardsInUse() {
        NavigableSet<Integer> shards = new TreeSet<>();
        map.shards().stream().filter(ShardEntry::open).forEach(shard -> shards.add(shard.id()));
        for (Survey survey : surveys) {
            for (Copy copy : survey.copies())
                if (copy.content() instanceof OfShard shard && shard.wasUsed()) shards.add(copy.group());
        }
        return shards;
    }

    /** A node that has been forgotten gives no copy, but what it knows still counts. */
    private List<Position> committedIn(int group) {
        return surveys.stream()
                .flatMap(survey -> survey.committed().stream())
                .filter(each -> each.group() == group && each.position().index() > 0)
                .map(Committed::position)
                .toList();
    }

    private CopyChoice choose(int shard) {
        return CopyChoice.of(
                shard,
                byNode,
                committedIn(shard),
                placed(shard),
                former.epochs().getOrDefault(shard, 0));
    }

    private List<Integer> placed(int shard) {
        ShardEntry entry = map.shard(shard);
        return entry == null ? List.of() : IntStream.of(entry.nodes()).boxed().toList();
    }

    /** @param nameIfNone asked only if the cluster has had none. It may be empty too */
    ConversionPlan planInPlace(int format, Supplier<String> nameIfNone, RandomGenerator random) {
        return plan(format, formerName().isEmpty() ? nameIfNone.get() : formerName(), random);
    }

    ConversionPlan plan(int format, String name, RandomGenerator random) {
        if (name.isEmpty())
            throw new ConversionException(
                    "a cluster of that release had no name, and now needs one. Give it with --cluster");
        NodeSettings.checkClusterName(name);
        List<ShardCopy> sources = new ArrayList<>();
        choices.forEach((shard, choice) -> {
            for (int node : builders(shard, choice)) sources.add(new ShardCopy(shard, node, FoundingDisk.POSITION));
        });
        FoundingPlan founding = FoundingPlan.draw(
                name, map.withAncestry(ancestry()), absent, sources, Set.of(), FoundingPlan.OtherCopies.KEEP, random);
        LooseEnds looseEnds = LooseEnds.of(choices.values().stream()
                .map(choice -> ((OfShard) choice.copy().content()).looseEnds())
                .toList());
        // With no copy of the directory, any program may still have been waiting for its message.
        if (directory != null) looseEnds = looseEnds.withTakesOnlyOf(Set.copyOf(directory.programs()));
        return new ConversionPlan(
                format,
                founding,
                surveys.stream().map(survey -> shareOf(survey, sources)).toList(),
                looseEnds);
    }

    /** Every member that can convert the shard does, so that the loss of one disk does not take it away. */
    private List<Integer> builders(int shard, CopyChoice choice) {
        List<Integer> members =
                choice.alike(byNode).stream().filter(placed(shard)::contains).toList();
        return members.isEmpty() ? List.of(choice.node()) : members;
    }

    String formerName() {
        return byNode.firstEntry().getValue().name();
    }

    /** Each shard used to count its own forced recoveries in its generations, so the cluster's era must be no lower than any. */
    private Ancestry ancestry() {
        int era = choices.values().stream()
                .mapToInt(choice -> choice.copy().end().epoch())
                .max()
                .orElse(0);
        CopyChoice roots = choices.get(map.rootShard());
        boolean mayLackTypes =
                former.hadLoss() && roots != null && roots.copy().end().epoch() > 0;
        return Ancestry.converted(era, mayLackTypes ? era : 0);
    }

    private Share shareOf(Survey survey, List<ShardCopy> sources) {
        List<Chosen> chosen = sources.stream()
                .filter(source -> byNode.get(source.node()) == survey)
                .map(source -> Objects.requireNonNull(survey.copyOf(source.shard())))
                .map(copy -> new Chosen(copy.group(), copy.end().index()))
                .toList();
        return new Share(survey.guard(), survey.address(), chosen);
    }
}
