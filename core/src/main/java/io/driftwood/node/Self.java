package io.driftwood.node;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.directory.Charter;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MapMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who this node is, and the latest charter that it has: in memory, in its routes and on its disk. */
final class Self {
    private static final Logger LOG = LoggerFactory.getLogger(Self.class);
    private static final String RECORD = "cluster";

    final NodeSettings settings;
    final Loop loop;
    final Storage storage;
    final Stamps stamps;
    final Routes routes;
    final Formation formation;
    final long incarnation;
    private Charter charter = Charter.NONE;
    private @Nullable ProgramKeys keys;
    private @Nullable Writer mapFrame;
    private @Nullable String fault;
    private int id;

    Self(NodeSettings settings, Loop loop, Network network, Storage storage) {
        this.settings = settings;
        this.loop = loop;
        this.storage = storage;
        stamps = new Stamps(network);
        routes = new Routes(stamps);
        incarnation = loop.random().nextLong(1, 1L << 53);
        formation = new Formation(asSeed(0));
        byte[] saved = storage.record(RECORD);
        if (saved != null) restore(Reader.of(saved));
    }

    private void restore(Reader saved) {
        String address = saved.string();
        if (!address.equals(settings.address())) {
            throw new IllegalArgumentException("This data directory belongs to the node at " + address + ", not "
                    + settings.address() + ". Advertise that address, or give this node an empty directory.");
        }
        take(Charter.read(saved));
    }

    /** 0 until it is listed, or the seeds have agreed to form a cluster. */
    int id() {
        return id;
    }

    void takeSeedsId() {
        check(charter.isNone(), "only a node in no cluster helps to form one");
        id = formation.id();
    }

    NodeEntry entry() {
        return new NodeEntry(id, settings.address(), settings.host(), settings.memoryLimitBytes(), false);
    }

    Formation.Seed asSeed(long term) {
        // R8. Seeds whose copies are all damaged must not form a new cluster, which would take itself for the
        // replacement.
        boolean blank = storage.groups().stream()
                .allMatch(log -> log.lastIndex() == 0 && storage.quarantine().of(log.id()) == null);
        return new Formation.Seed(entry(), incarnation, blank, term, settings.seeds());
    }

    Charter charter() {
        return charter;
    }

    ClusterMap map() {
        return charter.map();
    }

    /** Null until it has a charter. */
    @Nullable
    ProgramKeys keys() {
        return keys;
    }

    /** Why it has stopped following the map, or null. */
    @Nullable
    String fault() {
        return fault;
    }

    /** Takes a charter, unless it is no newer than ours or is another cluster's. */
    void learn(Charter next) {
        ClusterMap map = next.map();
        if (next.isNone() || map.version() <= map().version() || fault != null) return;
        if (!charter.isNone() && map.cluster() != map().cluster()) return;
        Writer record = new Writer().string(settings.address());
        next.write(record);
        storage.putRecord(RECORD, record.toArray(), () -> {});
        NodeEntry listed = map.nodeAt(settings.address());
        if (id == 0 || listed == null || listed.id() == id) {
            take(next);
        } else {
            // It was forgotten, lost its disk, and then took its old id from a seed whose map was out of date.
            fault = "This node runs as node " + id + ", but the cluster now lists it as node " + listed.id()
                    + ". Restart it.";
            LOG.error("{}", fault);
        }
    }

    private void take(Charter next) {
        if (charter.isNone()) keys = new ProgramKeys(next.secret());
        charter = next;
        mapFrame = null;
        stamps.setCluster(map().cluster());
        routes.update(map());
        NodeEntry listed = map().nodeAt(settings.address());
        if (listed == null) return;
        check(id == 0 || id == listed.id(), "a node keeps its id while it runs");
        id = listed.id();
    }

    void sendMap(Link to) {
        if (mapFrame == null) mapFrame = new MapMessage(map()).frame(new Writer(), Refs.DIRECTORY);
        to.send(mapFrame);
    }

    @Nullable
    Link linkTo(int node) {
        if (!charter.isNone()) return routes.toNode(node);
        String seed = formation.addressOf(node);
        return seed == null ? null : stamps.link(seed);
    }

    long keyOf(int program) {
        return Objects.requireNonNull(keys).of(program);
    }
}
