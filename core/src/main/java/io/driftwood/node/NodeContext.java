package io.driftwood.node;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.Network;
import io.driftwood.routing.FrameHandler;
import io.driftwood.routing.NodeRouter;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MapMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the parts of a node share: who it is, its platform, and the latest map, which it keeps on its disk too. */
final class NodeContext {
    private static final Logger LOG = LoggerFactory.getLogger(NodeContext.class);

    final NodeSettings settings;
    final Loop loop;
    /** The main loop's, which has the node's own records too. */
    final Storage storage;

    final Loops loops;
    final DiskForecast disk;
    /** Its links are direct, and outside the budget of packets: for replication, and for finding the cluster. */
    final ClusterIdFilter network;

    final NodeRouter router;
    final Routes routes;
    final Bootstrap bootstrap;
    final long incarnation;

    /** F2: the id that its disk has, or had before its first map, for a cluster that it was founding; or 0. */
    long founding;

    /** The plan that it has found on its disk, if its logs were still the former cluster's. */
    final @Nullable FoundingPlan plan;

    private ClusterIdentity identity = ClusterIdentity.NONE;
    private @Nullable ProgramKeys keys;
    private @Nullable Writer mapFrame;
    private @Nullable String fault;
    private int id;

    NodeContext(
            NodeSettings settings,
            Loop loop,
            Network unfiltered,
            Storage storage,
            int logCount,
            HostProcess host,
            FrameHandler relayed) {
        this.settings = settings;
        this.loop = loop;
        this.storage = storage;
        MemoryBudget memory = host.budget();
        network = new ClusterIdFilter(unfiltered);
        router = new NodeRouter(
                loop, network, memory, (program, key) -> keys != null && keys.isValid(program, key), relayed);
        routes = new Routes(router);
        loops = new Loops(
                settings, loop, storage, logCount, host, memory, new Loops.Ways(network, router, routes, this::linkTo));
        disk = new DiskForecast(loops::disk, storage.budget().sizeBytes(), settings);
        incarnation = loop.random().nextLong(1, 1L << 53);

        SavedCluster saved = SavedCluster.load(storage);
        plan = FoundingPlan.pending(storage);
        if (plan != null) saved = SavedCluster.before(plan, saved, settings);
        if (saved != null) {
            saved.checkOwner(settings);
            founding = saved.founding();
        }
        bootstrap = new Bootstrap(asSeed(0, false));
        if (saved != null && !saved.identity().isNone()) install(saved.identity());
        network.offer(offered(), settings.cluster(), map().cluster());
    }

    /** 0 until it is listed, or the seeds have agreed to form a cluster. */
    int id() {
        return id;
    }

    void useSeedId() {
        check(identity.isNone(), "only a node in no cluster helps to form one");
        id = bootstrap.id();
    }

    NodeEntry entry() {
        return new NodeEntry(id, settings.address(), settings.site(), disk.offeredBytes());
    }

    Bootstrap.SeedReport asSeed(long term, boolean ordered) {
        // R8. Seeds whose copies are all damaged must not form a new cluster, which would take itself for the
        // replacement.
        boolean blank = loops.views().allMatch(LoopView::isBlank);
        return new Bootstrap.SeedReport(
                entry(), incarnation, blank, term, settings.seeds(), settings.cluster(), ordered, founding);
    }

    ClusterIdentity identity() {
        return identity;
    }

    ClusterMap map() {
        return identity.map();
    }

    /** The versions of the protocol that it speaks, and that its cluster has not left behind. */
    VersionRange offered() {
        return identity.isNone() ? network.versions() : network.versions().from(map().protocol());
    }

    /** Null until it belongs to a cluster. */
    @Nullable
    ProgramKeys keys() {
        return keys;
    }

    /** Why it has stopped following the map, or null. */
    @Nullable
    String fault() {
        return fault;
    }

    /** Takes a map, unless it is no newer than ours or is another cluster's. */
    void learn(ClusterIdentity next) {
        ClusterMap map = next.map();
        if (next.isNone() || map.version() <= map().version() || fault != null) return;
        if (!identity.isNone() && map.cluster() != map().cluster()) return;
        // U4: before the map is saved, since a node that can't follow it must leave its disk as it is.
        network.offer(network.versions().from(map.protocol()), settings.cluster(), map.cluster());
        NodeEntry listed = map.nodeAt(settings.address());
        // The map may lack this node, if it was forgotten while it ran. Restarted on that, it would lose the id by
        // which its groups know it.
        if (id == 0 || listed != null || loops.views().noneMatch(LoopView::hasEntries)) save(next, () -> {});
        if (id == 0 || listed == null || listed.id() == id) {
            install(next);
        } else {
            // It was forgotten, lost its disk, and then took its old id from a seed whose map was out of date.
            fault = "This node runs as node " + id + ", but the cluster now lists it as node " + listed.id()
                    + ". Restart it.";
            LOG.error("{}", fault);
        }
    }

    /** Has a restart begin with this map. It does not take it now. */
    void save(ClusterIdentity next, Runnable whenDurable) {
        new SavedCluster(settings.address(), settings.cluster(), 0, next).save(storage, whenDurable);
    }

    private void install(ClusterIdentity next) {
        if (identity.isNone()) keys = new ProgramKeys(next.secret());
        identity = next;
        mapFrame = null;
        network.setCluster(map().cluster());
        router.update(map());
        loops.tellAllNews("map", each -> each.learn(next));
        NodeEntry listed = map().nodeAt(settings.address());
        if (listed == null) return;
        check(id == 0 || id == listed.id(), "a node keeps its id while it runs");
        id = listed.id();
        router.identify(id);
    }

    void sendMap(Link to) {
        if (mapFrame == null) mapFrame = new MapMessage(map()).frame(new Writer(), Refs.DIRECTORY);
        to.send(mapFrame);
    }

    /** N1: the router relays no replication. */
    @Nullable
    Link linkTo(int node) {
        String address = identity.isNone() ? bootstrap.addressOf(node) : routes.address(node);
        return address == null ? null : network.link(address);
    }

    long keyOf(int program) {
        return Objects.requireNonNull(keys).of(program);
    }
}
