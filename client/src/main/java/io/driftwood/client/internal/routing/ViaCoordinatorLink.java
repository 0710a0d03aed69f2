package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DetourMessage;

/**
 * G10: the way to a shard through the coordinator. It carries only what a report is waiting for: marks, and frames that
 * were sent already. New requests still wait for the shard itself, and so can be refused.
 */
public final class ViaCoordinatorLink implements Link {
    /** One session at a time, this often, or a slow network would bring every program's traffic to the coordinator. */
    private static final long SPACING_NS = 5 * MS;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final CoordinatorLocator locator;

    private long usedNs;

    public ViaCoordinatorLink(ProgramLoop loop, MessageEncoder encoder, CoordinatorLocator locator) {
        this.loop = loop;
        this.encoder = encoder;
        this.locator = locator;

        usedNs = loop.now();
    }

    public boolean isFree() {
        return loop.now() - usedNs >= SPACING_NS && isConnected();
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        Link coordinator = locator.best();
        if (coordinator == null) return false;
        usedNs = loop.now();
        var detour = new DetourMessage(new Reader().wrap(frame, offset, length));
        return coordinator.send(encoder.frame(new Writer(length + 16), Refs.DIRECTORY, detour));
    }

    @Override
    public Role role() {
        return Role.NODE;
    }

    @Override
    public boolean isConnected() {
        Link coordinator = locator.best();
        return coordinator != null && coordinator.isConnected();
    }

    @Override
    public int queuedBytes() {
        Link coordinator = locator.best();
        return coordinator == null ? 0 : coordinator.queuedBytes();
    }
}
