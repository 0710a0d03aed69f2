package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;
import static java.util.stream.Collectors.joining;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.wire.ClusterMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The addresses that a client was given, and the search among them for the cluster that it means. Addresses get reused, so any of
 * them may be dead, silent, of another version or of another cluster. See journal/seeds.md.
 *
 * <ol>
 *   <li>Several are asked for their map at once.
 *   <li>A map fits if it has the id that the client has given, or if its node's welcome has the name.
 *   <li>If the client has given neither, a map fits only if it lists every seed, and they are all on loopback.
 *   <li>The other seeds then have a moment to answer. If two clusters fit, neither is chosen.
 * </ol>
 */
public final class Seeds {
    private static final long PATIENCE_FOR_RIVALS_NS = 250 * MS;

    /** For the names of hosts to be looked up, before a client that has named no cluster is told to. */
    private static final long PATIENCE_FOR_LOOK_UPS_NS = 1000 * MS;

    private final ProgramLoop loop;
    private final Network network;
    private final List<String> addresses;
    private final String wanted;
    private final BiConsumer<Link, ClusterMap> onMap;
    private final Consumer<CallFailure> giveUp;

    // Both stand still once a cluster has been chosen.
    private final Map<Link, Offer> offers = new LinkedHashMap<>();
    private final Set<Link> hungUp = new HashSet<>();

    /** By address, whether it is a seed's or not: why it last turned the client away, or could not be looked up. */
    private final Map<String, Trouble> troubles = new HashMap<>();

    private boolean hasChosen;
    private volatile String name = "";
    private @Nullable Long firstOfferNs;
    private int turn;

    /** @param name empty from a node of protocol 10 */
    private record Offer(Link from, ClusterMap map, String name) {
        String id() {
            return Long.toString(map.cluster());
        }

        String nameOrId() {
            return name.isEmpty() ? id() : name;
        }
    }

    private record Trouble(String why, boolean isRefusal) {}

    /**
     * @param wanted the name or the id of the only cluster that may be chosen, or empty
     * @param hasChosen whether an earlier program of the client has made the choice
     * @param onMap is given every map that comes, once a cluster has been chosen. The first is of that cluster, if it is chosen here
     */
    public Seeds(
            ProgramLoop loop,
            Network network,
            List<String> addresses,
            String wanted,
            boolean hasChosen,
            BiConsumer<Link, ClusterMap> onMap,
            Consumer<CallFailure> giveUp) {
        this.loop = loop;
        this.network = network;
        this.addresses = addresses.stream().distinct().toList();
        this.wanted = wanted;
        this.hasChosen = hasChosen;
        this.onMap = onMap;
        this.giveUp = giveUp;
        turn = loop.random().nextInt(this.addresses.size());
    }

    int size() {
        return addresses.size();
    }

    String get(int index) {
        return addresses.get(index % addresses.size());
    }

    /** The one to ask next. */
    public Link next() {
        turn = (turn + 1) % addresses.size();
        return network.link(addresses.get(turn));
    }

    public Stream<Link> links() {
        return addresses.stream().map(network::link);
    }

    public boolean hasChosen() {
        return hasChosen;
    }

    /** That of the cluster which was chosen here, or its id if its node gave none. Any thread may ask. */
    public String name() {
        return name;
    }

    /** The name in the latest welcome from this address, or empty. */
    public String nameAt(String address) {
        return network.link(address).clusterName();
    }

    /** Whether the seed may be of the cluster that is meant, but has no map to give, as before a founding or during a salvage. */
    public boolean mayLackOurMap(Link seed) {
        if (hasChosen || offers.containsKey(seed)) return false;
        if (offers.values().stream()
                .anyMatch(offer -> wanted.isEmpty() || objectionTo(offer).isEmpty())) return false;
        return wanted.isEmpty() ? links().allMatch(Link::isLoopback) : wanted.equals(seed.clusterName());
    }

    /** A map has come, from a seed or from any other node. */
    public void offered(Link from, ClusterMap map) {
        if (hasChosen) {
            onMap.accept(from, map);
            return;
        }
        offers.put(from, new Offer(from, map, from.clusterName()));
        if (firstOfferNs == null) {
            firstOfferNs = loop.now();
            loop.after(PATIENCE_FOR_RIVALS_NS, this::choose);
            loop.after(PATIENCE_FOR_LOOK_UPS_NS, this::choose);
        }
        choose();
    }

    public void refused(String address, String reason) {
        troubles.put(address, new Trouble(reason, true));
        choose();
    }

    /** The address is out of reach, and its name cannot be looked up. */
    public void unresolved(String address, String why) {
        troubles.put(address, new Trouble(why, false));
    }

    public void disconnected(Link link) {
        if (!hasChosen) hungUp.add(link);
        choose();
    }

    private void choose() {
        if (hasChosen) return;
        List<Offer> fitting = offers.values().stream()
                .filter(offer -> objectionTo(offer).isEmpty())
                .toList();
        boolean haveAllAnswered = links().allMatch(seed -> offers.containsKey(seed) || hungUp.contains(seed));
        if (fitting.stream().map(Offer::id).distinct().count() > 1) {
            giveUp.accept(CallFailure.badArgument("the seeds lead to more than one cluster"
                    + (wanted.isEmpty() ? "" : " named '" + wanted + "'")
                    + ", so name the one that you mean by its id: "
                    + fitting.stream()
                            .map(offer -> offer.id() + "@" + offer.from)
                            .collect(joining(" or "))));
        } else if (!fitting.isEmpty()) {
            if (haveAllAnswered || hasWaited(PATIENCE_FOR_RIVALS_NS)) adopt(fitting);
        } else if (wanted.isEmpty() && !offers.isEmpty()
                ? hasWaited(PATIENCE_FOR_LOOK_UPS_NS)
                : haveAllAnswered && isHopeless()) {
            giveUp.accept(CallFailure.badArgument(obstacles()));
        }
    }

    /** A seed that is down may be about to start. But it would hardly accept credentials that most have refused. */
    private boolean isHopeless() {
        long refusals = addresses.stream()
                .filter(seed -> !offers.containsKey(network.link(seed)))
                .map(troubles::get)
                .filter(trouble -> trouble != null && trouble.isRefusal)
                .count();
        return 2 * refusals > addresses.size() || refusals + offers.size() >= addresses.size();
    }

    private boolean hasWaited(long patienceNs) {
        return firstOfferNs != null && loop.now() - firstOfferNs >= patienceNs;
    }

    private void adopt(List<Offer> fitting) {
        hasChosen = true;
        name = fitting.stream()
                .map(Offer::name)
                .filter(told -> !told.isEmpty())
                .findFirst()
                .orElse(fitting.get(0).id());
        for (Offer offer : fitting) onMap.accept(offer.from, offer.map);
    }

    /** Why its cluster may not be chosen, or empty. */
    private String objectionTo(Offer offer) {
        if (wanted.isEmpty()) {
            for (String seed : addresses) {
                boolean isLoopback = network.link(seed).isLoopback();
                if (isLoopback && lists(offer.map, seed)) continue;
                return "the cluster must be named, since the seed " + seed
                        + (isLoopback ? " is not one of its nodes" : " is not on loopback")
                        + ". If you mean the one there, give the seeds as " + offer.nameOrId() + "@"
                        + String.join(",", addresses) + " or set DRIFTWOOD_CLUSTER=" + offer.nameOrId();
            }
            return "";
        }
        if (wanted.equals(offer.name) || wanted.equals(offer.id())) return "";
        if (offer.name.isEmpty())
            return "the release there does not tell its cluster's name, so it can't be taken for '" + wanted
                    + "'. Upgrade the nodes first, or name the cluster by its id. The one there has the id "
                    + offer.id();
        return "the cluster there is '" + offer.name + "' (id " + offer.id() + "), not '" + wanted + "'";
    }

    private boolean lists(ClusterMap map, String seed) {
        if (map.nodeAt(seed) != null) return true;
        List<String> spellings = spellings(seed).toList();
        return map.nodes().stream().flatMap(node -> spellings(node.address())).anyMatch(spellings::contains);
    }

    private Stream<String> spellings(String address) {
        return Stream.concat(Stream.of(address), network.resolved(address).stream());
    }

    private String obstacles() {
        Map<String, String> seedsByObstacle = new LinkedHashMap<>();
        for (String seed : addresses) seedsByObstacle.merge(obstacleAt(seed), seed, (some, more) -> some + ", " + more);
        seedsByObstacle.remove("");
        return seedsByObstacle.entrySet().stream()
                .map(each -> each.getValue() + ": " + each.getKey())
                .collect(joining("; "));
    }

    private String obstacleAt(String seed) {
        Link link = network.link(seed);
        Offer offer = offers.get(link);
        if (offer != null) return objectionTo(offer);
        if (link.clusterName().isEmpty() || !link.isConnected()) return troubleAt(seed);
        return "the node there is set up for the cluster '" + link.clusterName() + "', but gives no map";
    }

    String troubleAt(String address) {
        Trouble trouble = troubles.get(address);
        return trouble == null ? "" : trouble.why;
    }

    /** What is known of why they have given no cluster, to end a sentence that says so. It is empty if nothing is. */
    public String whyNone() {
        String known = hasChosen ? "" : obstacles();
        return known.isEmpty() ? "" : " (" + known + ")";
    }

    @Override
    public String toString() {
        return String.join(", ", addresses);
    }
}
