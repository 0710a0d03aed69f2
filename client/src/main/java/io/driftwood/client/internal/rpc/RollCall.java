package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.Milestones;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.RestartedMessage;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * F8. A shard that has been through a full restart may have gone back in time, with all the rest. It may still have all
 * that the program saw there, while the program's id, or a reference that it read elsewhere, is of the time that was
 * undone. So before the program goes on with that shard, it asks every group that it has seen. Any that lacks what it
 * saw expires it (F7).
 */
public final class RollCall {
    /** A group that stays down must not stop the others (R7). */
    private static final long MAX_WAIT_NS = 2000 * MS;

    private record Held(Link leader, Milestone milestone) {}

    private final ProgramLoop loop;
    private final ShardSessions sessions;
    private final Milestones seen;
    private final Map<Integer, Held> held = new TreeMap<>();
    /** For each shard, the past in which this loop last went on with it. */
    private final Map<Integer, Integer> wentOnIn = new TreeMap<>();

    private BitSet awaited = new BitSet();

    /** When the latest began, or else the program. */
    private long beganNs;

    private int calls;

    RollCall(ProgramLoop loop, ShardSessions sessions, Milestones seen) {
        this.loop = loop;
        this.sessions = sessions;
        this.seen = seen;
        beganNs = loop.now();
    }

    /** For a loop that starts late. A restart from before that may still be news to the program. */
    public void countFrom(RollCall first) {
        beganNs = first.beganNs;
    }

    public void restarted(int shard, Link leader, RestartedMessage news, Runnable askDirectory) {
        Milestone known = seen.of(shard);
        if (news.milestone().past() == known.past() && wentOnIn.getOrDefault(shard, 0) != known.past()) {
            // Another of the program's loops has called the roll, while this one's frames were being turned away.
            goOn(shard, new Held(leader, known));
        }
        // It answers a frame that was sent before the news was taken in.
        if (news.milestone().past() == known.past() || !news.milestone().isAfter(known)) return;
        boolean isOldNews = !seen.hasSeen(shard) && news.upNs() > loop.now() - beganNs;
        if (isOldNews && held.isEmpty()) {
            goOn(shard, new Held(leader, news.milestone()));
            return;
        }
        if (held.isEmpty()) begin(shard, askDirectory);
        held.put(shard, new Held(leader, news.milestone()));
        answered(shard);
    }

    private void begin(int restarted, Runnable askDirectory) {
        beganNs = loop.now();
        awaited = seen.groups();
        for (int group : awaited.stream().toArray()) {
            if (group == Refs.DIRECTORY) askDirectory.run();
            else if (group != restarted) sessions.get(group).locator.check();
        }
        giveUpLater(++calls);
    }

    private void giveUpLater(int call) {
        loop.after(MAX_WAIT_NS, () -> {
            if (call == calls) end();
        });
    }

    /** The group's leader has let a frame through, so it has what the program saw. */
    public void answered(int group) {
        if (held.isEmpty()) return;
        awaited.clear(group);
        if (awaited.isEmpty()) end();
    }

    /** The groups for whose answers calls to the shard are waiting, in words; or nothing. */
    String awaitedFor(int shard) {
        if (!held.containsKey(shard)) return "";
        return awaited.stream()
                .mapToObj(group -> group == Refs.DIRECTORY ? "the directory" : "shard " + group)
                .collect(Collectors.joining(", "));
    }

    private void end() {
        var released = new TreeMap<>(held);
        held.clear();
        released.forEach(this::goOn);
    }

    private void goOn(int shard, Held at) {
        seen.saw(shard, at.milestone());
        wentOnIn.put(shard, at.milestone().past());
        sessions.get(shard).sendAgain(at.leader());
    }
}
