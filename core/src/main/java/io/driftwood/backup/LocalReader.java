package io.driftwood.backup;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.wire.Reader;
import java.util.function.Function;

/** Drives a backup and one program that reads it, on one loop. They have links only to each other, so the loop has nothing to tell them. */
public final class LocalReader implements Actor {
    /** For the backup's map and the program's seed. Nothing listens there. */
    public static final String ADDRESS = "backup:1";

    private final BackupHeap backup;
    private final Actor program;

    /** @param makeProgram is given a network on which every address leads to the backup */
    public LocalReader(BackupHeap backup, Loop loop, Function<Network, Actor> makeProgram) {
        this.backup = backup;
        Link link = new MemoryLink(loop, backup::receive, Link.Role.PROGRAM, this::toProgram);
        program = makeProgram.apply(_ -> link);
    }

    private void toProgram(Link from, Reader frame) {
        program.receive(from, frame);
    }

    @Override
    public void receive(Link from, Reader frame) {}

    @Override
    public void disconnected(Link link) {}

    @Override
    public boolean endTurn() {
        boolean busy = program.endTurn();
        return backup.endTurn() || busy;
    }
}
