package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.message.GetMapMessage;
import io.driftwood.wire.message.RedirectMessage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the cluster's map. Any node can supply it, so nothing here needs the directory to be up (R7). */
public final class ClusterMapCache {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterMapCache.class);
    private static final long REFRESH_NS = 200 * MS;
    private static final int SEEDS_AT_ONCE = 5;
    private static final long FRESH_NS = 2000 * MS;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final Routes routes;
    private final Network network;
    private final Seeds seeds;

    private long askedNs;
    private long askedAnyNs;
    private long latestAtNs;

    /** The latest that a node has sent, of those that were no news. */
    private ClusterMap olderMap = ClusterMap.EMPTY;

    private long anyVersionDueNs;
    private int anyVersionTurn;

    /** 0 until the first map, unless an earlier program of the same client knew it. */
    private long cluster;

    private boolean hasMetAnother;

    public ClusterMapCache(ProgramLoop loop, MessageEncoder encoder, Network network, Seeds seeds, long cluster) {
        this.cluster = cluster;
        this.loop = loop;
        this.encoder = encoder;
        routes = new Routes(network);
        this.network = network;
        this.seeds = seeds;

        askedNs = loop.now() - FRESH_NS;
        askedAnyNs = askedNs;
        latestAtNs = askedNs;
    }

    /** The map seems out of date. Asks the next seed, and a node at random, since the seeds may be long gone. */
    public void refresh() {
        if (loop.now() - askedAnyNs < REFRESH_NS) return;
        askForAnyVersionIfDue();
        askedAnyNs = loop.now();
        ask(seeds.next());
        List<ClusterMap.NodeEntry> nodes = routes.map().nodes();
        if (nodes.isEmpty()) for (int i = 1; i < Math.min(seeds.size(), SEEDS_AT_ONCE); i++) ask(seeds.next());
        else ask(network.link(nodes.get(loop.random().nextInt(nodes.size())).address()));
    }

    /** F7: if the cluster has gone back in time, no node has a later map, and this one may lead nowhere. */
    private void askForAnyVersionIfDue() {
        if (loop.now() - askedAnyNs >= FRESH_NS) anyVersionDueNs = loop.now() + FRESH_NS; // The trouble has just begun.
        if (isEmpty() || loop.now() - anyVersionDueNs < 0) return;
        anyVersionDueNs = loop.now() + FRESH_NS;
        List<ClusterMap.NodeEntry> nodes = routes.map().nodes();
        anyVersionTurn++;
        for (String address : List.of(
                seeds.get(anyVersionTurn),
                nodes.get(anyVersionTurn % nodes.size()).address())) askForAnyVersion(address);
    }

    /**
     * F7: where else a long search for the group's leader should look. If the cluster has gone back in time, the leader is
     * on a node that the map does not list, and must be reached to expire the program. A node's id may be another's by now.
     */
    List<Link> unlistedMembers(int group) {
        Set<Link> links = new LinkedHashSet<>();
        Link named = routes.toUnlistedLeader(group);
        if (named != null) links.add(named);
        ClusterMap.ShardEntry older = entryOf(olderMap, group);
        if (older != null) {
            for (ClusterMap.NodeEntry node : olderMap.nodes())
                if (older.isOn(node.id())) links.add(network.link(node.address()));
        }
        for (int node : routes.members(group)) links.remove(routes.toNode(node));
        return List.copyOf(links);
    }

    private static ClusterMap.@Nullable ShardEntry entryOf(ClusterMap map, int group) {
        return group == Refs.DIRECTORY ? map.directoryGroup() : map.shard(group);
    }

    /** This node has shown that it knows more. */
    private void refreshFrom(Link node) {
        if (loop.now() - askedNs < REFRESH_NS) return;
        askedNs = loop.now();
        ask(node);
    }

    /** This node has a map of that version. */
    public void heardOf(Link from, long version) {
        if (version > routes.map().version()) refreshFrom(from);
    }

    /** The directory has said which version is the latest. */
    public void latestIs(long version) {
        if (version == routes.map().version()) latestAtNs = loop.now();
    }

    /** Whether the directory has, since then, named the map that the program had as its latest. */
    boolean wasLatestSince(long sinceNs) {
        return latestAtNs - sinceNs >= 0;
    }

    public Seeds seeds() {
        return seeds;
    }

    public Link link(String address) {
        return network.link(address);
    }

    private void ask(Link node) {
        if (isOfAnotherCluster(node)) metAnother(node);
        ClusterMap map = routes.map();
        node.send(encoder.frame(Refs.DIRECTORY, new GetMapMessage(map.cluster(), map.version())));
    }

    /** True if it is news. In another cluster the program's references and type numbers would mean other things. */
    public boolean received(Link from, ClusterMap map) {
        if (cluster == 0) cluster = map.cluster();
        if (map.cluster() == cluster) {
            boolean isNews = routes.update(map);
            olderMap = isNews ? ClusterMap.EMPTY : map;
            return isNews;
        }
        metAnother(from);
        return false;
    }

    /** Such a node hangs up on a program's key before it has answered, so only its welcome can tell. */
    private boolean isOfAnotherCluster(Link node) {
        return cluster != 0 && node.clusterId() != 0 && node.clusterId() != cluster;
    }

    private void metAnother(Link from) {
        if (!hasMetAnother)
            LOG.error(
                    "The node at {} is now of another cluster, which this client will never use. If its own was replaced or restored, connect anew",
                    from);
        hasMetAnother = true;
    }

    /** Any node that has a cluster answers this. */
    private void askForAnyVersion(String address) {
        network.link(address).send(encoder.frame(Refs.DIRECTORY, new GetMapMessage(cluster, 0)));
    }

    /** Whether a node of another cluster has answered. */
    public boolean hasMetAnother() {
        return hasMetAnother;
    }

    /** Takes a member's word on who leads its group. True if that changes the guess. */
    public boolean redirected(int group, Link from, RedirectMessage redirect) {
        int leader = redirect.leader();
        if (leader != 0 && routes.toNode(leader) == null) refreshFrom(from);
        return routes.redirect(group, redirect.term(), leader);
    }

    /** The map itself, and the guess at each group's leader. */
    public Routes routes() {
        return routes;
    }

    /**
     * Those of the group's nodes that the client has no connection to, to end a sentence. A seed may well be in reach by another
     * address than the nodes advertise, such as a container's published port, while they are not.
     */
    public String unreached(int group) {
        List<String> unreached = new ArrayList<>();
        for (int node : routes.members(group)) {
            String address = routes.address(node);
            if (address != null && isOfAnotherCluster(network.link(address)))
                return ", and the node at " + address
                        + " is now of another cluster. If the program's own was replaced or restored, connect anew";
            if (address == null || network.link(address).isConnected()) continue;
            String why = seeds.troubleAt(address);
            unreached.add(why.isEmpty() ? address : address + " (" + why + ")");
        }
        return unreached.isEmpty()
                ? ""
                : ". This process has no connection to " + String.join(" or ", unreached)
                        + ", and must be able to reach each node at the address that it advertises";
    }

    /** Whether no node has given a map yet. */
    public boolean isEmpty() {
        return routes.map().nodes().isEmpty();
    }

    /** Whether the cluster can take requests. */
    public boolean hasOpenRootShard() {
        // H8: only the map that ends a founding says which type numbers are in use.
        if (routes.map().ancestry().isFounding()) return false;
        ClusterMap map = routes.map();
        return map.shards().stream()
                .anyMatch(shard -> shard.id() == map.rootShard() && shard.open() && shard.nodes().length > 0);
    }

    @Override
    public String toString() {
        return seeds.toString();
    }
}
