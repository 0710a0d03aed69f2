package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DetourMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * G11: the way to the coordinator through another node. Without it, a program that reached only shards would be taken
 * for absent, and break every horizon (Q3), so that no cycle could end.
 */
final class Relay implements Link {
    private static final long PATIENCE_NS = 1000 * MS;

    private final Program program;
    private @Nullable Link node;
    private long heardNs;

    Relay(Program program) {
        this.program = program;
        heardNs = program.now() - PATIENCE_NS;
    }

    /** Whether the coordinator has answered this way lately. */
    boolean works() {
        return program.now() - heardNs < PATIENCE_NS;
    }

    void heard(Link through) {
        node = through;
        heardNs = program.now();
    }

    /** Keeps to a node that works, and otherwise picks another. Returns this. */
    Link choose() {
        List<ClusterMap.NodeEntry> nodes = program.routes.map().nodes();
        if (works() || nodes.isEmpty()) return this;
        node = program.routes.toNode(
                nodes.get(program.loop.random().nextInt(nodes.size())).id());
        return this;
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        var detour = new DetourMessage(new Reader().wrap(frame, offset, length));
        return node != null && node.send(program.frame(new Writer(length + 16), Refs.DIRECTORY, detour));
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
