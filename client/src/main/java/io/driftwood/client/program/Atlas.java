package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.GetMapMessage;
import java.util.List;
import java.util.function.Consumer;

/** Keeps the cluster's map. Any node can supply it, so nothing here needs the directory to be up (R7). */
final class Atlas {
    private static final long REFRESH_NS = 200 * MS;
    private static final long FRESH_NS = 2000 * MS;

    private final Program program;
    private final Network network;
    private final List<String> seeds;
    private final Consumer<ClusterMap> listener;
    private long askedNs;
    private long askedAnyNs;
    private long confirmedNs;
    private int turn;

    Atlas(Program program, Network network, List<String> seeds, Consumer<ClusterMap> listener) {
        this.program = program;
        this.network = network;
        this.seeds = seeds;
        this.listener = listener;
        askedNs = program.now() - FRESH_NS;
        askedAnyNs = askedNs;
        confirmedNs = askedNs;
        turn = program.loop.random().nextInt(seeds.size());
    }

    /** The map seems out of date. Asks the next seed, and a node at random, since the seeds may be long gone. */
    void refresh() {
        if (program.now() - askedAnyNs < REFRESH_NS) return;
        askedAnyNs = program.now();
        ask(nextSeed());
        List<ClusterMap.NodeEntry> nodes = program.routes.map().nodes();
        if (nodes.isEmpty()) for (int i = 1; i < Math.min(seeds.size(), 3); i++) ask(nextSeed());
        else
            ask(network.link(
                    nodes.get(program.loop.random().nextInt(nodes.size())).address()));
    }

    /** This node has shown that it knows more. */
    void refreshFrom(Link node) {
        if (program.now() - askedNs < REFRESH_NS) return;
        askedNs = program.now();
        ask(node);
    }

    /** The directory has said which version is the latest. */
    void heardOf(Link from, long version) {
        if (version > program.routes.map().version()) refreshFrom(from);
        else confirmedNs = program.now();
    }

    boolean isFresh() {
        return program.now() - confirmedNs < FRESH_NS;
    }

    Link nextSeed() {
        turn = (turn + 1) % seeds.size();
        return network.link(seeds.get(turn));
    }

    Link link(String address) {
        return network.link(address);
    }

    private void ask(Link node) {
        ClusterMap map = program.routes.map();
        node.send(program.frame(Refs.DIRECTORY, new GetMapMessage(map.cluster(), map.version())));
    }

    /** True if it is news. */
    boolean received(ClusterMap map) {
        if (!program.routes.update(map)) return false;
        program.placement.update(map);
        listener.accept(map);
        return true;
    }

    @Override
    public String toString() {
        return String.join(", ", seeds);
    }
}
