package io.driftwood.node;

import io.driftwood.directory.status.StatusFormat;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.raft.Group;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ExpiredMessage;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.RestartedMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F7: turns away a program that has seen more of a group than the group now has, as when every disk has gone back to a
 * snapshot. Its handles may name other objects here, and its id another program. A program may lie, so its word changes
 * nothing in the cluster, not even the lease of that id.
 */
final class ProgramWitnesses {
    private static final Logger LOG = LoggerFactory.getLogger(ProgramWitnesses.class);
    private static final long CONFIRM_EVERY_NS = 2_000_000;
    private static final long WARN_EVERY_NS = 10_000_000_000L;

    private final Loop loop;
    private final long startedNs;
    private final Writer out = new Writer();
    private long nextConfirmNs;
    private long nextWarningNs;

    ProgramWitnesses(Loop loop) {
        this.loop = loop;
        startedNs = loop.nanoTime();
        nextConfirmNs = startedNs;
        nextWarningNs = startedNs;
    }

    /** Whether the group's leader must drop the frame. The program sends it again until it is answered or expired. */
    boolean turnAway(@Nullable Group leader, ProgramHeader header, Link from) {
        if (leader == null || !header.isWitness()) return false;
        if (lacks(leader, header)) {
            tellOnceConfirmed(leader, header.copy(), from);
            return true;
        }
        LogPosition committed = leader.committed();
        if (leader.id() == Refs.DIRECTORY || committed.past() == header.seenPast()) return false;
        Milestone reached = new Milestone(committed.past(), committed.index());
        // F8: only another group may be able to tell that the program is of a time that was undone.
        from.send(new RestartedMessage(reached, loop.nanoTime() - startedNs).frame(out, leader.id()));
        return true;
    }

    private static boolean lacks(Group leader, ProgramHeader header) {
        return leader.committed().lacks(header.seenPast(), header.seenIndex());
    }

    private void tellOnceConfirmed(Group leader, ProgramHeader header, Link from) {
        if (loop.nanoTime() - nextConfirmNs < 0) return;
        nextConfirmNs = loop.nanoTime() + CONFIRM_EVERY_NS;
        // A deposed leader lacks what its successor has told the program, and that must expire nobody.
        leader.confirm(() -> {
            if (lacks(leader, header)) tell(leader, header, from);
        });
    }

    private void tell(Group leader, ProgramHeader header, Link to) {
        to.send(new ExpiredMessage(header.program()).frame(out, leader.id()));
        if (loop.nanoTime() - nextWarningNs < 0) return;
        nextWarningNs = loop.nanoTime() + WARN_EVERY_NS;
        LOG.warn(
                "Program {} says that it saw {} commit an entry {}, which it does not have, and is told that it has expired. If that is true,"
                        + " its disks have GONE BACK IN TIME, as to snapshots, and confirmed writes are lost",
                header.program(),
                StatusFormat.group(leader.id()),
                header.seenIndex());
    }
}
