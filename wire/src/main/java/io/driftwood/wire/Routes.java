package io.driftwood.wire;

import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.platform.PacketPrice;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cached map, and a guess at each group's leader that redirects and silence correct (R7). */
public final class Routes {
    private final Network network;
    private final Map<Integer, String> addresses = new HashMap<>();
    private ClusterMap map = ClusterMap.EMPTY;
    private @Nullable Route[] routes = new Route[0];

    private static final class Route {
        int[] nodes = {};
        long limitBytes;
        int leader;
        long term;
        int refusals;

        /** The leader that the latest redirect named, if that was from an older term. Or 0. */
        int olderLeader;

        /** Found on first use: a program asks for it at every turn and tick of every session. */
        @Nullable
        Link toLeader;

        void guess(int node) {
            leader = node;
            toLeader = null;
        }
    }

    public Routes(Network network) {
        this.network = network;
    }

    /** N8. */
    public boolean arePacketsDear() {
        return network.packetPrice() == PacketPrice.DEAR;
    }

    /** N2. */
    public boolean arePacketsScarce() {
        return network.packetPrice() == PacketPrice.SCARCE;
    }

    /** N9: whether they are either. */
    public boolean savesPackets() {
        return network.packetPrice() != PacketPrice.CHEAP;
    }

    public ClusterMap map() {
        return map;
    }

    /** Takes a map, unless it is no newer than ours or is another cluster's. */
    public boolean update(ClusterMap next) {
        if (map.cluster() != 0 && (next.cluster() != map.cluster() || next.version() <= map.version())) return false;
        map = next;
        for (var node : next.nodes()) addresses.put(node.id(), node.address());
        for (Route route : routes) if (route != null) route.toLeader = null; // its node may have a new address
        place(Refs.DIRECTORY, next.directory());
        for (var shard : next.shards()) place(shard.id(), shard.nodes()).limitBytes = shard.limitBytes();
        return true;
    }

    private Route place(int group, int[] nodes) {
        if (group >= routes.length) routes = Arrays.copyOf(routes, 2 * group + 1);
        Route route = routes[group];
        if (route == null) {
            route = new Route();
            routes[group] = route;
        }
        if (route.leader == 0 && nodes.length > 0) route.guess(nodes[0]);
        route.nodes = nodes;
        return route;
    }

    private @Nullable Route route(int group) {
        return group < routes.length ? routes[group] : null;
    }

    /** The nodes that should have a member of the group; none if it is unknown. Do not change the array. */
    public int[] members(int group) {
        Route route = route(group);
        return route == null ? new int[0] : route.nodes;
    }

    public long limitBytes(int shard) {
        Route route = route(shard);
        return route == null ? 0 : route.limitBytes;
    }

    /** The node to try next, or 0 if the group is unknown. */
    public int leader(int group) {
        Route route = route(group);
        return route == null ? 0 : route.leader;
    }

    /** The highest term that has been heard of for the group. */
    public long term(int group) {
        Route route = route(group);
        return route == null ? 0 : route.term;
    }

    /** How often a node has turned down a frame for the group, and named nobody else. It may wrap around. */
    public int refusals(int group) {
        Route route = route(group);
        return route == null ? 0 : route.refusals;
    }

    public @Nullable String address(int node) {
        return addresses.get(node);
    }

    public @Nullable Link toNode(int node) {
        String address = addresses.get(node);
        return address == null ? null : network.link(address);
    }

    public @Nullable Link toLeader(int group) {
        Route route = route(group);
        if (route == null) return null;
        if (route.toLeader == null) route.toLeader = toNode(route.leader);
        return route.toLeader;
    }

    /** Sends the frame to the group's members other than the guess at its leader. */
    public void sendToOthers(int group, Writer frame) {
        for (int node : members(group)) {
            Link link = node == leader(group) ? null : toNode(node);
            if (link != null) link.send(frame);
        }
    }

    /** Takes a redirect, unless it is from an older term. Returns whether the guess changed. */
    public boolean redirect(int group, long term, int leader) {
        Route route = route(group);
        if (route == null) return false;
        route.olderLeader = term < route.term ? leader : 0;
        if (term < route.term) return false;
        if (leader == 0) route.refusals++;
        if (!addresses.containsKey(leader)) return false;
        boolean changed = route.leader != leader;
        route.term = term;
        route.guess(leader);
        return changed;
    }

    /**
     * F7: a leader of an older term that some member still follows, if the map does not list it in the group. When the cluster has
     * gone back in time, that is the only one, and no later map will come to say so.
     */
    public @Nullable Link toUnlistedLeader(int group) {
        Route route = route(group);
        if (route == null || Arrays.stream(route.nodes).anyMatch(node -> node == route.olderLeader)) return null;
        return toNode(route.olderLeader);
    }

    /** The guess was silent, or knew no leader: try the next member. */
    public void suspect(int group) {
        Route route = route(group);
        if (route == null || route.nodes.length == 0) return;
        int at = route.nodes.length - 1;
        while (at >= 0 && route.nodes[at] != route.leader) at--;
        route.guess(route.nodes[(at + 1) % route.nodes.length]);
    }
}
