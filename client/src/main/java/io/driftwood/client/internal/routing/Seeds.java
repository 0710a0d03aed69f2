package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.wire.ClusterMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The addresses that a client was given, and the choice of a cluster by what they answer. Addresses get reused, so one of
 * them may be dead, silent, of another version or of another cluster. See journal/seeds.md.
 *
 * <ol>
 *   <li>Several are asked for their map at once.
 *   <li>The cluster that most of them give is chosen, as soon as those that have yet to answer could not draw level.
 *   <li>Those are waited for only briefly. A seed that has refused the client, or hung up, is not waited for.
 *   <li>A cluster is never chosen while most seeds are silent, or refuse, and can never have been its nodes. It may be a stray seed's.
 *   <li>A tie chooses nothing, unless one cluster lists most of the seeds, since a guess might put data in the wrong cluster.
 *   <li>The client gives up early only if no seed is left to wait for, and there is a tie, or most have refused it.
 * </ol>
 */
public final class Seeds {
    /** For seeds that could at most make a tie, and for enough of them to win. */
    private static final long PATIENCE_FOR_A_TIE_NS = 250 * MS;

    private static final long PATIENCE_FOR_A_WIN_NS = 1000 * MS;

    private final ProgramLoop loop;
    private final Network network;
    private final List<String> addresses;
    private final BiConsumer<Link, ClusterMap> onMap;
    private final Consumer<CallFailure> giveUp;

    /** The latest from each that has been asked. */
    private final Map<String, Answer> answers = new LinkedHashMap<>();

    /** 0 until it has been chosen. */
    private long cluster;

    private @Nullable Long firstOfferNs;
    private int turn;

    private sealed interface Answer {}

    private record Awaited() implements Answer {}

    private record Offer(Link from, ClusterMap map) implements Answer {}

    private record Refusal(String reason) implements Answer {}

    /** @param why empty unless its name is the trouble */
    private record OutOfReach(String why) implements Answer {}

    /**
     * @param cluster the only one that may be chosen, or 0
     * @param onMap is given every map that comes, once a cluster has been chosen. The first is of that cluster, unless it was fixed
     */
    public Seeds(
            ProgramLoop loop,
            Network network,
            List<String> addresses,
            long cluster,
            BiConsumer<Link, ClusterMap> onMap,
            Consumer<CallFailure> giveUp) {
        this.loop = loop;
        this.network = network;
        this.addresses = addresses.stream().distinct().toList();
        this.cluster = cluster;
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

    /** The one to ask for its map next. */
    Link next() {
        turn = (turn + 1) % addresses.size();
        answers.putIfAbsent(addresses.get(turn), new Awaited());
        return network.link(addresses.get(turn));
    }

    /** The next that is not known to be of another cluster, for a command. Null while the choice is being made. */
    public @Nullable Link nextForCommand() {
        if (cluster == 0 && firstOfferNs != null) return null;
        for (int left = addresses.size(); left > 0; left--) {
            turn = (turn + 1) % addresses.size();
            if (!(answers.get(addresses.get(turn)) instanceof Offer offer) || offer.map.cluster() == cluster)
                return network.link(addresses.get(turn));
        }
        return null;
    }

    /** Whether a command had better wait for their maps, since the first seed that it went to might be of another cluster. */
    public boolean mayDisagree() {
        return cluster == 0 && addresses.size() > 1;
    }

    public boolean hasChosen() {
        return cluster != 0;
    }

    /** A map has come, from a seed or from any other node. */
    public void offered(Link from, ClusterMap map) {
        String seed = seedAt(from);
        // Whoever embeds the client may wrap the links that it gives out, and the answer then comes on another.
        if (seed == null && cluster == 0) seed = from.toString();
        if (seed != null) answers.put(seed, new Offer(from, map));
        if (cluster != 0) {
            onMap.accept(from, map);
            return;
        }
        if (firstOfferNs == null) {
            firstOfferNs = loop.now();
            loop.after(PATIENCE_FOR_A_TIE_NS, this::choose);
            loop.after(PATIENCE_FOR_A_WIN_NS, this::choose);
        }
        choose();
    }

    public void refused(String address, String reason) {
        if (!addresses.contains(address)) return;
        answers.put(address, new Refusal(reason));
        choose();
    }

    public void unresolved(String address, String why) {
        if (answers.get(address) instanceof Awaited || answers.get(address) instanceof OutOfReach)
            answers.put(address, new OutOfReach(why));
    }

    public void disconnected(Link link) {
        String seed = cluster == 0 ? seedAt(link) : null;
        if (seed == null) return;
        if (answers.get(seed) instanceof Awaited) answers.put(seed, new OutOfReach(""));
        choose();
    }

    private @Nullable String seedAt(Link link) {
        for (String address : addresses)
            if (answers.containsKey(address) && network.link(address) == link) return address;
        return null;
    }

    private void choose() {
        if (cluster != 0) return;
        Map<Long, Integer> votes = new LinkedHashMap<>();
        for (Answer answer : answers.values())
            if (answer instanceof Offer offer) votes.merge(offer.map.cluster(), 1, Integer::sum);
        List<Long> ranked = votes.keySet().stream()
                .sorted((one, other) -> votes.getOrDefault(other, 0) - votes.getOrDefault(one, 0))
                .toList();
        int lead = votesOf(ranked, 0, votes) - votesOf(ranked, 1, votes);
        long awaited = count(Awaited.class);
        if (lead > 0 && !doubtAbout(ranked.get(0)).isEmpty()) return;
        if (lead > 0 && (lead > awaited || hasWaited(lead == awaited ? PATIENCE_FOR_A_TIE_NS : PATIENCE_FOR_A_WIN_NS)))
            adopt(ranked.get(0));
        else if (awaited > 0 || answers.size() < addresses.size()) return;
        else if (!ranked.isEmpty()) breakTie();
        else if (2 * count(Refusal.class) > addresses.size()) giveUp.accept(CallFailure.badArgument(obstacles()));
    }

    /** Why that may not be the cluster that was meant, or empty. A map that lists no seed that gave it uses other names, and shows nothing. */
    private String doubtAbout(long offered) {
        for (String seed : addresses) {
            if (!(answers.get(seed) instanceof Offer offer)
                    || offer.map.cluster() != offered
                    || !lists(offer.map, seed)) continue;
            // A few that refuse the client may be the strays themselves.
            boolean doMostRefuse = 2 * count(Refusal.class) > addresses.size();
            boolean isByNumber = offer.map.nodeAt(seed) == null;
            List<String> strangers = addresses.stream()
                    .filter(other -> isSilent(other) || (doMostRefuse && answers.get(other) instanceof Refusal))
                    .filter(other -> !lists(offer.map, other) && !(isByNumber && isUnresolved(other)))
                    .filter(other -> !hasForgotten(offer.map, other))
                    .toList();
            int forgotten = offer.map.highestNode() - offer.map.nodes().size();
            int untraced = Math.max(0, forgotten - offer.map.forgotten().count());
            if (2 * (strangers.size() - untraced) > addresses.size())
                return seed + " answers, but may be of another cluster, since that has no node at "
                        + String.join(" or ", strangers) + ". If those are gone for good, take them out of the seeds";
        }
        return "";
    }

    private boolean lists(ClusterMap map, String seed) {
        return map.nodeAt(seed) != null || network.resolved(seed).stream().anyMatch(at -> map.nodeAt(at) != null);
    }

    private boolean hasForgotten(ClusterMap map, String seed) {
        return map.forgotten().mayInclude(seed)
                || network.resolved(seed).stream().anyMatch(map.forgotten()::mayInclude);
    }

    /** A container's name often goes with it. */
    private boolean isUnresolved(String seed) {
        return answers.get(seed) instanceof OutOfReach unreached && !unreached.why.isEmpty();
    }

    /** The seeds that are down count too, for a cluster that has nodes there. */
    private void breakTie() {
        Map<Long, Integer> votes = new LinkedHashMap<>();
        for (Answer answer : answers.values()) {
            if (!(answer instanceof Offer offer)) continue;
            long down = addresses.stream()
                    .filter(seed -> isSilent(seed) && lists(offer.map, seed))
                    .count();
            votes.put(offer.map.cluster(), votes.getOrDefault(offer.map.cluster(), (int) down) + 1);
        }
        votes.values().removeIf(count -> 2 * count <= addresses.size());
        if (votes.size() == 1) adopt(votes.keySet().iterator().next());
        else giveUp.accept(CallFailure.badArgument(tie()));
    }

    private boolean isSilent(String seed) {
        return !(answers.get(seed) instanceof Offer || answers.get(seed) instanceof Refusal);
    }

    private static int votesOf(List<Long> ranked, int place, Map<Long, Integer> votes) {
        return place < ranked.size() ? votes.getOrDefault(ranked.get(place), 0) : 0;
    }

    private long count(Class<? extends Answer> kind) {
        return answers.values().stream().filter(kind::isInstance).count();
    }

    private boolean hasWaited(long patienceNs) {
        return firstOfferNs != null && loop.now() - firstOfferNs >= patienceNs;
    }

    private void adopt(long chosen) {
        cluster = chosen;
        List<Answer> soFar = List.copyOf(answers.values());
        for (boolean ofChosen : new boolean[] {true, false}) {
            for (Answer answer : soFar) {
                if (answer instanceof Offer offer && (offer.map.cluster() == chosen) == ofChosen)
                    onMap.accept(offer.from, offer.map);
            }
        }
    }

    private String tie() {
        Map<Long, String> byCluster = new LinkedHashMap<>();
        answers.forEach((address, answer) -> {
            if (answer instanceof Offer offer)
                byCluster.merge(offer.map.cluster(), address, (earlier, later) -> earlier + " and " + later);
        });
        return "the seeds are of different clusters, and none has the most: "
                + String.join(" against ", byCluster.values());
    }

    private String obstacles() {
        return answers.entrySet().stream()
                .map(seed -> obstacle(seed.getKey(), seed.getValue()))
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("; "));
    }

    private static String obstacle(String address, Answer answer) {
        if (answer instanceof Refusal refusal) return address + ": " + refusal.reason;
        return answer instanceof OutOfReach unreached ? unreached.why : "";
    }

    /** What is known of why they have given no cluster, to end a sentence that says so. It is empty if nothing is. */
    public String whyNone() {
        if (cluster != 0) return "";
        String known = answers.values().stream()
                .map(answer -> answer instanceof Offer offer ? doubtAbout(offer.map.cluster()) : "")
                .filter(doubt -> !doubt.isEmpty())
                .findFirst()
                .orElse(firstOfferNs != null ? tie() : obstacles());
        return known.isEmpty() ? "" : " (" + known + ")";
    }

    @Override
    public String toString() {
        return String.join(", ", addresses);
    }
}
