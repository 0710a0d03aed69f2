package io.driftwood.client.internal.roots;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.BarriersMessage;
import io.driftwood.wire.message.ReportedMessage;
import io.driftwood.wire.message.RootsMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * G2 for a program as a whole. The first loop is asked, each loop makes a {@link RootReport} from an instant of its own, and the first
 * answers when they all have. No loop waits for another's instant: {@link LentSets} keeps a reference from slipping between two.
 *
 * <p>A loop that starts after the question is like a program that joins then. It held nothing, and has nothing to report.
 */
public final class JointReport {
    private final MessageEncoder encoder;
    private final List<RootReport> parts = new CopyOnWriteArrayList<>();
    private volatile RootsMessage question = new RootsMessage(0, OutageBoundary.NONE, new int[0]);

    private volatile BarriersMessage barriers = new BarriersMessage(0, new int[0], new long[0]);

    // The rest is the first loop's.
    private @Nullable Link asker;
    private int awaited;
    /** The outage boundary that each loop kept when it had reported. */
    private final List<Long> boundaries = new ArrayList<>();

    /** @param encoder the first loop's */
    JointReport(MessageEncoder encoder) {
        this.encoder = encoder;
    }

    /** On the first loop, or while that waits. */
    void add(RootReport part) {
        if (!parts.isEmpty()) part.startFrom(parts.get(0));
        parts.add(part);
    }

    ProgramLoop loop(int index) {
        return parts.get(index).loop;
    }

    /** The latest. Any loop may ask. */
    RootsMessage question() {
        return question;
    }

    /** Null unless the coordinator has sent that with this cycle's question. Any loop may ask. */
    @Nullable
    BarriersMessage barriersOf(long cycle) {
        BarriersMessage latest = barriers;
        return latest.cycle() == cycle ? latest : null;
    }

    public void told(BarriersMessage next) {
        barriers = next;
    }

    public void asked(Link from, RootsMessage next) {
        if (next.cycle() < question.cycle()) return;
        asker = from;
        if (next.cycle() > question.cycle()) begin(next);
        else if (awaited == 0) answer();
    }

    private void begin(RootsMessage next) {
        awaited = parts.size();
        boundaries.clear();
        question = next;
        // Each looks at the question in every turn, so it need only be given one.
        for (int other = 1; other < parts.size(); other++) loop(other).post(() -> {});
        parts.get(0).catchUp();
    }

    /** On the loop whose marks have all been acknowledged. */
    void reported(ProgramLoop by, long cycle, long boundary) {
        if (by.index == 0) count(cycle, boundary);
        else loop(0).post(() -> count(cycle, boundary));
    }

    private void count(long cycle, long boundary) {
        if (cycle != question.cycle()) return;
        Invariants.check(awaited > 0, "G2: each loop reports once in a cycle");
        boundaries.add(boundary);
        if (--awaited == 0) answer();
    }

    private void answer() {
        // Q3: a program that has ended has let go of its requests, and only its farewell accounts for that.
        if (asker == null || loop(0).ended() != null) return;
        long kept = keptByAll(parts.get(0).boundary(), boundaries);
        asker.send(encoder.frame(Refs.DIRECTORY, new ReportedMessage(question.cycle(), kept)));
    }

    /** Q3: contact by any of its loops is contact by the program. */
    public static long keptByAll(long first, List<Long> others) {
        return others.stream().allMatch(other -> other == first) ? first : OutageBoundary.NONE.id();
    }
}
