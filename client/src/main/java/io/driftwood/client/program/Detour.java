package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DetourMessage;
import org.jspecify.annotations.Nullable;

/**
 * G10: the way to a shard through the coordinator. It carries only what a report is waiting for: marks, and frames that
 * were sent already. New requests still wait for the shard itself, and so can be refused.
 */
final class Detour implements Link {
    /** One lane at a time, this often, or a slow network would bring every program's traffic to the coordinator. */
    private static final long SPACING_NS = 5 * MS;

    private final Program program;
    private long usedNs;

    Detour(Program program) {
        this.program = program;
        usedNs = program.now();
    }

    boolean isFree() {
        return program.now() - usedNs >= SPACING_NS && isConnected();
    }

    private @Nullable Link coordinator() {
        return program.lease.coordinator();
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        Link coordinator = coordinator();
        if (coordinator == null) return false;
        usedNs = program.now();
        var detour = new DetourMessage(new Reader().wrap(frame, offset, length));
        return coordinator.send(program.frame(new Writer(length + 16), Refs.DIRECTORY, detour));
    }

    @Override
    public Role role() {
        return Role.NODE;
    }

    @Override
    public boolean isConnected() {
        Link coordinator = coordinator();
        return coordinator != null && coordinator.isConnected();
    }

    @Override
    public int queuedBytes() {
        Link coordinator = coordinator();
        return coordinator == null ? 0 : coordinator.queuedBytes();
    }
}
