package io.driftwood.client.internal;

import io.driftwood.client.internal.roots.JointReport;
import io.driftwood.wire.message.LeaveMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A program's further loops, as its first loop sees them. Only that one uses this. See journal/client-loops.md.
 *
 * <ol>
 *   <li>Each loop is a whole {@link ProgramProtocol}, with its own links, sessions, pools and roots. They share the program's id, its
 *       milestones (F7) and the question of its report (G2). All else passes between them by their mailboxes.
 *   <li>The first alone joins, renews and leaves. It passes each renewal and each map on, and asks the directory for the others (F8).
 *   <li>It also does all the work on channels, since a program's sends have one order, and its leases on messages one holder.
 *   <li>A loop that is told of the program's expiry tells the first, which ends them all.
 *   <li>The program leaves only when every loop has ended, and has said whether it still keeps the outage boundary (Q3).
 * </ol>
 */
final class OtherLoops {
    private final List<ProgramProtocol> all = new ArrayList<>();
    /** One from each that has ended. */
    private final List<Long> boundariesLeft = new ArrayList<>();

    private final ArrayDeque<Runnable> afterAllHaveEnded = new ArrayDeque<>();

    int count() {
        return all.size();
    }

    void add(ProgramProtocol other) {
        all.add(other);
    }

    /** The task runs on each of them in its own time. */
    void tell(Consumer<ProgramProtocol> task) {
        for (ProgramProtocol other : all) other.post(task);
    }

    /** How many references their scopes held at the ends of their latest turns. */
    long handles() {
        return all.stream().mapToLong(ProgramProtocol::handlesLately).sum();
    }

    void ended(LeaveMessage farewell) {
        boundariesLeft.add(farewell.boundary());
        goOnIfAllHaveEnded();
    }

    /** Gives the whole program's farewell, once they have all ended. */
    void complete(LeaveMessage first, Consumer<LeaveMessage> then) {
        afterAllHaveEnded.add(() -> then.accept(
                new LeaveMessage(JointReport.keptByAll(first.boundary(), boundariesLeft), first.holdsMessages())));
        goOnIfAllHaveEnded();
    }

    private void goOnIfAllHaveEnded() {
        while (boundariesLeft.size() == all.size() && !afterAllHaveEnded.isEmpty())
            afterAllHaveEnded.remove().run();
    }
}
