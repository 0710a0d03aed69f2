package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.JoinRefusedMessage;
import io.driftwood.wire.message.JoinedMessage;
import io.driftwood.wire.message.LeaveMessage;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.RenewMessage;
import org.jspecify.annotations.Nullable;

/** The program's standing with the directory: joining, renewing and leaving (T3). No request ever waits for it. */
final class Lease {
    private static final long RETRY_NS = 100 * MS;
    private static final long RENEW_NS = 500 * MS;
    private static final long LEAVE_NS = 3000 * MS;

    /** So many tries take longer than a failover, and less than it takes to be absent. */
    private static final int TRIES_BEFORE_RELAY = 4;

    private final Program program;
    private State state = State.OUTSIDE;
    private String name = "";
    private String obstacle = "the cluster's directory is out of reach";
    private long leaseMs;
    private long nonce;
    private int id;
    private long key;
    private long horizonLeft;
    private @Nullable Caller<Void> joining;
    private @Nullable Runnable leaving;
    private long giveUpNs;
    private long renewNs;
    private int unanswered;
    private int redirects;

    private enum State {
        OUTSIDE,
        JOINING,
        JOINED,
        LEAVING,
        GONE
    }

    Lease(Program program) {
        this.program = program;
    }

    int id() {
        return id;
    }

    long key() {
        return key;
    }

    void join(String name, long leaseMs, long timeoutNs, Caller<Void> caller) {
        this.name = name;
        this.leaseMs = leaseMs;
        state = State.JOINING;
        nonce = program.loop.random().nextLong();
        joining = caller;
        giveUpNs = program.now() + timeoutNs;
        tick();
    }

    private void tick() {
        if (state == State.GONE) return;
        redirects = 0;
        if (joining != null && program.now() - giveUpNs >= 0) {
            program.close(Failure.refused(whyNotJoined()), () -> {});
        } else if (state == State.LEAVING && program.now() - giveUpNs >= 0) {
            gone();
            return;
        }
        if (joining != null || unanswered > 1) program.atlas.refresh();
        if (state != State.JOINED || unanswered > 0 || program.now() - renewNs >= 0) speak();
        long periodNs = state == State.JOINED && unanswered > 1 ? 2 * RETRY_NS : RETRY_NS;
        program.loop.schedule(periodNs, () -> {
            program.readClock();
            tick();
        });
    }

    private String whyNotJoined() {
        if (program.routes.map().nodes().isEmpty())
            return "no cluster answered at " + program.atlas + "; is it running, and has it formed?";
        return state == State.JOINING ? obstacle : "the cluster has no open shard yet";
    }

    /** Says what the state calls for: to the coordinator, or to every member if that was not answered last time. */
    private void speak() {
        Link coordinator = program.routes.toLeader(Refs.DIRECTORY);
        if (coordinator == null) return;
        speakTo(coordinator);
        if (unanswered++ == 0) return;
        for (int node : program.routes.members(Refs.DIRECTORY)) {
            Link member = program.routes.toNode(node);
            if (member != null && member != coordinator) speakTo(member);
        }
        // Last, since the coordinator answers by the way that it heard last, and the direct one may be open only
        // inward.
        if (state != State.JOINING && unanswered > TRIES_BEFORE_RELAY) speakTo(program.relay.choose());
    }

    /** The best way to the coordinator. */
    @Nullable
    Link coordinator() {
        boolean isCutOff = unanswered > TRIES_BEFORE_RELAY && program.relay.works();
        return isCutOff ? program.relay : program.routes.toLeader(Refs.DIRECTORY);
    }

    private void speakTo(Link node) {
        switch (state) {
            case JOINING -> send(node, new JoinMessage(nonce, name, leaseMs));
            case JOINED -> {
                renewNs = program.now() + (leaseMs > 0 ? Math.min(RENEW_NS, leaseMs * MS / 4) : RENEW_NS);
                send(node, new RenewMessage(program.roots.handles()));
            }
            case LEAVING -> send(node, new LeaveMessage(horizonLeft));
            case OUTSIDE, GONE -> {}
        }
    }

    private void send(Link node, MessageBody body) {
        node.send(program.frame(Refs.DIRECTORY, body));
    }

    void mapChanged() {
        if (state == State.JOINING && unanswered == 0) speak();
        if (state != State.JOINED || joining == null || !program.placement.isUsable()) return;
        Caller<Void> caller = joining;
        joining = null;
        caller.done(null);
    }

    /** A redirect has named another coordinator. */
    void redirected() {
        Link coordinator = program.routes.toLeader(Refs.DIRECTORY);
        if (coordinator != null && ++redirects <= 3) speakTo(coordinator);
    }

    void joined(Link from, JoinedMessage joined) {
        if (joined.nonce() != nonce || state != State.JOINING) return;
        program.report.joined(joined.horizon());
        id = joined.program();
        key = joined.key();
        leaseMs = Math.min(joined.leaseMs(), Integer.MAX_VALUE);
        state = State.JOINED;
        heard(from);
        speak();
        mapChanged();
    }

    /** It goes on asking until its deadline: room may be made, and another copy of its JOIN may be let in. */
    void refused(JoinRefusedMessage refusal) {
        if (refusal.nonce() == nonce) obstacle = refusal.reason();
    }

    /** Only the coordinator answers. */
    void heard(Link from) {
        if (state != State.JOINED) return;
        unanswered = 0;
        for (int node : program.routes.members(Refs.DIRECTORY))
            if (program.routes.toNode(node) == from)
                program.routes.redirect(Refs.DIRECTORY, program.routes.term(Refs.DIRECTORY), node);
    }

    /** Runs the task when the directory has agreed, or has been out of reach too long; then the lease will run out. */
    void leave(Failure why, long horizon, Runnable then) {
        failJoining(why);
        Runnable earlier = leaving;
        leaving = earlier == null
                ? then
                : () -> {
                    earlier.run();
                    then.run();
                };
        if (state == State.JOINED) {
            state = State.LEAVING;
            horizonLeft = horizon;
            giveUpNs = program.now() + LEAVE_NS;
            speak();
        } else if (state != State.LEAVING) {
            gone();
        }
    }

    void expired(Failure why) {
        failJoining(why);
        gone();
    }

    private void failJoining(Failure why) {
        Caller<Void> caller = joining;
        joining = null;
        if (caller != null) caller.failed(why);
    }

    private void gone() {
        state = State.GONE;
        Runnable then = leaving;
        leaving = null;
        if (then != null) then.run();
    }
}
