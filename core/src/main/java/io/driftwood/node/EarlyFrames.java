package io.driftwood.node;

import io.driftwood.platform.Loop;
import io.driftwood.raft.Group;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * R7: frames for a member that has been elected, and does not serve until its first entry is committed. That takes one round
 * trip, and to turn them down would cost their senders another. So they wait here for a moment, as they might have in the
 * network.
 */
final class EarlyFrames {
    private static final long MAX_WAIT_NS = 100_000_000;
    private static final int MAX_BYTES = 256 << 10;
    private static final int OVERHEAD_BYTES = 128;

    private final Loop loop;
    private final List<Election> elections = new ArrayList<>();
    private int bytes;

    private record Frame(byte[] body, Consumer<Reader> take) {}

    private record Election(Group member, long term, int node, long untilNs, List<Frame> frames) {
        boolean isOver() {
            return member.isLeading() || member.term() != term || member.leaderNode() != node;
        }
    }

    EarlyFrames(Loop loop) {
        this.loop = loop;
    }

    /** Keeps a copy for the task, or returns false. The member must be elected, and not serving. */
    boolean keep(Group member, Reader body, Consumer<Reader> take) {
        Election election = electionOf(member);
        if (isLate(election) || bytes + OVERHEAD_BYTES + body.remaining() > MAX_BYTES) return false;
        bytes += OVERHEAD_BYTES + body.remaining();
        return election.frames.add(new Frame(body.rest(), take));
    }

    private Election electionOf(Group member) {
        for (Election election : elections) if (election.member == member && !election.isOver()) return election;
        long untilNs = loop.nanoTime() + MAX_WAIT_NS;
        elections.add(new Election(member, member.term(), member.leaderNode(), untilNs, new ArrayList<>()));
        loop.schedule(MAX_WAIT_NS, () -> {});
        return elections.getLast();
    }

    private boolean isLate(Election election) {
        return loop.nanoTime() - election.untilNs >= 0;
    }

    /** Hands on those that need wait no longer, or may not, and says whether there were any. */
    boolean release() {
        if (elections.isEmpty()) return false;
        List<Frame> due = new ArrayList<>();
        for (Election election : elections) {
            if (!election.isOver() && !isLate(election)) continue;
            due.addAll(election.frames);
            election.frames.clear();
        }
        elections.removeIf(Election::isOver);
        for (Frame frame : due) {
            bytes -= OVERHEAD_BYTES + frame.body.length;
            try {
                frame.take.accept(Reader.of(frame.body));
            } catch (MalformedException e) {
                // It has had no effect, and there is no connection at hand to close.
            }
        }
        return !due.isEmpty();
    }
}
