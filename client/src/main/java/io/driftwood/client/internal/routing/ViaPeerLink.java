package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DetourMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * G11: the way to the coordinator through another node. Without it, a program that reached only shards would be taken
 * for absent, and break every outage boundary (Q3), so that no cycle could end.
 */
public final class ViaPeerLink implements Link {
    private static final long PATIENCE_NS = 1000 * MS;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final Routes routes;

    private @Nullable Link node;
    private long heardNs;

    public ViaPeerLink(ProgramLoop loop, MessageEncoder encoder, Routes routes) {
        this.loop = loop;
        this.encoder = encoder;
        this.routes = routes;

        heardNs = loop.now() - PATIENCE_NS;
    }

    /** Whether the coordinator has answered this way lately. */
    boolean works() {
        return loop.now() - heardNs < PATIENCE_NS;
    }

    public void heard(Link through) {
        node = through;
        heardNs = loop.now();
    }

    /** Keeps to a node that works, and otherwise picks another. Returns this. */
    Link choose() {
        List<ClusterMap.NodeEntry> nodes = routes.map().nodes();
        if (works() || nodes.isEmpty()) return this;
        node = routes.toNode(nodes.get(loop.random().nextInt(nodes.size())).id());
        return this;
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        var detour = new DetourMessage(new Reader().wrap(frame, offset, length));
        return node != null && node.send(encoder.frame(new Writer(length + 16), Refs.DIRECTORY, detour));
    }

    @Override
    public Role role() {
        return Role.NODE;
    }

    @Override
    public boolean isConnected() {
        return node != null && node.isConnected();
    }

    @Override
    public int queuedBytes() {
        return node == null ? 0 : node.queuedBytes();
    }
}
