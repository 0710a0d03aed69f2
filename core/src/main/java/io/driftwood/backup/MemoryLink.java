package io.driftwood.backup;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** One end of a connection between two parties on one loop. */
final class MemoryLink implements Link {
    private final Loop loop;
    private final Role role;
    private final BiConsumer<Link, Reader> receiver;
    private final MemoryLink back;

    /** The way to a node, from a caller with that role. */
    MemoryLink(Loop loop, BiConsumer<Link, Reader> node, Role callersRole, BiConsumer<Link, Reader> caller) {
        this.loop = loop;
        role = Role.NODE;
        receiver = node;
        back = new MemoryLink(this, callersRole, caller);
    }

    private MemoryLink(MemoryLink back, Role role, BiConsumer<Link, Reader> receiver) {
        loop = back.loop;
        this.role = role;
        this.receiver = receiver;
        this.back = back;
    }

    @Override
    public Role role() {
        return role;
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        Reader copy = Reader.of(Arrays.copyOfRange(frame, offset, offset + length));
        loop.schedule(0, () -> receiver.accept(back, copy));
        return true;
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public int queuedBytes() {
        return 0;
    }
}
