package io.driftwood.client.internal.lease;

import static io.driftwood.client.internal.common.ProgramLoop.MS;
import static io.driftwood.wire.message.ConfirmJoinMessage.PROVISIONAL_LEASE_MS;

import io.driftwood.client.internal.common.AttemptLog;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.ClusterMapCache;
import io.driftwood.client.internal.routing.CoordinatorLocator;
import io.driftwood.platform.Link;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.Refs;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.activity.AttemptCounts;
import io.driftwood.wire.message.ConfirmJoinMessage;
import io.driftwood.wire.message.JoinConfirmedMessage;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.JoinRefusedMessage;
import io.driftwood.wire.message.JoinedMessage;
import io.driftwood.wire.message.LeaveMessage;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.RenewMessage;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The program's lease (Gray and Cheriton; rule T3): joining, renewing and leaving. Only the directory's clock decides
 * when it has run out, unless the cluster has gone back in time (F7), and no request ever waits for it.
 *
 * <p>A JOIN may be logged after its connect has been refused, so it asks for a short lease. The program asks for its own once it has the
 * answer. That too may be logged at any time, so from then on the connect succeeds, at its deadline if need be. Until the lease is
 * known to be logged the program makes no request, and so has nothing to lose by the short one.
 */
public final class Lease {
    private static final long RETRY_NS = 100 * MS;
    private static final long RENEW_NS = 500 * MS;
    private static final long LEAVE_NS = 3000 * MS;
    private static final CallFailure UNCONFIRMED =
            CallFailure.refused("the cluster's directory has been out of reach since the program joined");

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final ClusterMapCache maps;
    private final CoordinatorLocator coordinator;
    private final LongSupplier handles;
    private final AttemptLog attempts;
    private final Consumer<CallFailure> giveUp;

    private State state = State.OUTSIDE;

    /** Whether the directory may have only the short lease. */
    private volatile boolean isProvisional;

    private boolean hasConfirmed;
    private long wantedMs;
    private String name = "";
    private @Nullable String refusal;
    private long leaseMs;
    private long nonce;

    private LeaveMessage farewell = new LeaveMessage(0, false);
    private @Nullable Caller<Void> joining;
    private @Nullable Runnable leaving;
    private long giveUpNs;
    private long renewNs;

    private int redirects;

    private volatile long heardNs;

    private enum State {
        OUTSIDE,
        JOINING,
        JOINED,
        /** It has closed while its JOIN was on its way, and needs the answer to be able to leave. */
        ABANDONING,
        LEAVING,
        /** It leaves in place of a program whose loop has failed. */
        STANDING_IN,
        GONE
    }

    /** @param giveUp closes the program, if it has not joined in time */
    public Lease(
            ProgramLoop loop,
            MessageEncoder encoder,
            ClusterMapCache maps,
            CoordinatorLocator coordinator,
            LongSupplier handles,
            AttemptLog attempts,
            Consumer<CallFailure> giveUp) {
        this.loop = loop;
        this.encoder = encoder;
        this.maps = maps;
        this.coordinator = coordinator;
        this.handles = handles;
        this.attempts = attempts;
        this.giveUp = giveUp;
    }

    public void join(String name, long leaseMs, long timeoutNs, Caller<Void> caller) {
        Invariants.check(state == State.OUTSIDE, "T3: a program joins once");
        this.name = name;
        wantedMs = leaseMs;
        state = State.JOINING;
        nonce = loop.random().nextLong();
        joining = caller;
        giveUpNs = loop.now() + timeoutNs;
        tick();
    }

    /** The caller always fails: as EXPIRED once the directory has agreed, and otherwise as a join would. */
    public void standIn(long timeoutNs, Caller<Void> caller) {
        state = State.STANDING_IN;
        farewell = new LeaveMessage(0, true); // Nothing is known of its contacts (Q4) or its messages (T2).
        joining = caller;
        giveUpNs = loop.now() + timeoutNs;
        tick();
    }

    private void tick() {
        if (state == State.GONE) return;
        redirects = 0;
        if (joining != null && loop.now() - giveUpNs >= 0) {
            if (hasConfirmed) connected();
            else giveUp.accept(CallFailure.refused(whyNotJoined()));
        } else if (isLeaving() && loop.now() - giveUpNs >= 0) {
            gone();
            return;
        }
        if (joining != null || coordinator.unanswered() > 1) maps.refresh();
        if (state != State.JOINED || isProvisional || coordinator.unanswered() > 0 || loop.now() - renewNs >= 0)
            speak();
        long periodNs = state == State.JOINED && coordinator.unanswered() > 1 ? 2 * RETRY_NS : RETRY_NS;
        loop.afterEvenIfEnded(periodNs, this::tick);
    }

    private boolean isLeaving() {
        return state == State.ABANDONING || state == State.LEAVING;
    }

    private String whyNotJoined() {
        if (maps.isEmpty() && maps.hasMetAnother()) return "only another cluster than its own answered at " + maps;
        if (maps.isEmpty())
            return "no cluster answered at " + maps + maps.seeds().whyNone() + "; is it running, and has it formed?";
        if (state == State.JOINED) return "the cluster has no open shard yet";
        return refusal != null ? refusal : "the cluster's directory is out of reach" + maps.unreached(Refs.DIRECTORY);
    }

    /** Says what the state calls for. */
    public void speak() {
        coordinator.tryToReach(this::speakTo);
    }

    private void speakTo(Link node) {
        int inForce = maps.routes().map().protocol();
        // U1. The last release's nodes let this client connect, though their cluster may keep to a version that it
        // lacks.
        if (state == State.JOINING && inForce < VersionRange.SPOKEN.oldest()) {
            refusal = VersionRange.SPOKEN.whyTooOld(inForce);
            return;
        }
        switch (state) {
            case JOINING, ABANDONING -> {
                boolean isLong = wantedMs <= 0 || wantedMs > PROVISIONAL_LEASE_MS;
                isProvisional |= isLong && inForce >= ConfirmJoinMessage.SINCE_PROTOCOL;
                long firstMs = isProvisional ? PROVISIONAL_LEASE_MS : wantedMs;
                send(
                        node,
                        new JoinMessage(
                                nonce, name, firstMs, maps.routes().map().cluster()));
            }
            case JOINED -> {
                hasConfirmed |= isProvisional && maps.hasOpenRootShard();
                if (isProvisional && hasConfirmed) send(node, new ConfirmJoinMessage(wantedMs));
                renewNs = loop.now() + (leaseMs > 0 ? Math.min(RENEW_NS, leaseMs * MS / 4) : RENEW_NS);
                Writer frame = encoder.frame(Refs.DIRECTORY, new RenewMessage(handles.getAsLong()));
                AttemptCounts counts = attempts.take();
                if (counts != AttemptCounts.NONE) counts.write(frame);
                node.send(frame);
            }
            case LEAVING, STANDING_IN -> send(node, farewell);
            case OUTSIDE, GONE -> {}
        }
    }

    private void send(Link node, MessageBody body) {
        node.send(encoder.frame(Refs.DIRECTORY, body));
    }

    public void mapChanged() {
        if ((state == State.JOINING || state == State.STANDING_IN) && coordinator.unanswered() == 0) speak();
        if (state != State.JOINED || joining == null || !maps.hasOpenRootShard()) return;
        if (!isProvisional) connected();
        else if (!hasConfirmed) speak();
    }

    private void connected() {
        Caller<Void> caller = joining;
        joining = null;
        if (caller != null) caller.done(null);
    }

    public void confirmed(Link from, JoinConfirmedMessage confirmed) {
        if (state != State.JOINED || !hasConfirmed) return;
        leaseMs = Math.min(confirmed.leaseMs(), Integer.MAX_VALUE);
        isProvisional = false;
        heard(from);
        speak(); // The next renewal was set by the lease that it joined with, which may be the longer.
        connected();
    }

    /** Why the program may make no request yet, or null. Any of its loops may ask. */
    public @Nullable CallFailure whyUnready() {
        return isProvisional ? UNCONFIRMED : null;
    }

    /** A redirect has named another coordinator. */
    public void redirected() {
        Link next = coordinator.direct();
        if (next != null && ++redirects <= 3) speakTo(next);
    }

    /** Whether this is the first answer to its JOIN. */
    public boolean awaits(JoinedMessage joined) {
        return joined.nonce() == nonce && (state == State.JOINING || state == State.ABANDONING);
    }

    public void joined(Link from, JoinedMessage joined) {
        leaseMs = Math.min(joined.leaseMs(), Integer.MAX_VALUE);
        state = state == State.JOINING ? State.JOINED : State.LEAVING;
        farewell = new LeaveMessage(
                joined.boundary().id(), false); // if it is leaving already, it has had contact with nobody (Q4)
        heard(from);
        speak();
        mapChanged();
    }

    /** It goes on asking until its deadline: room may be made, and another copy of its JOIN may be let in. */
    public void refused(JoinRefusedMessage refusal) {
        if (refusal.nonce() == nonce) this.refusal = refusal.reason();
    }

    /** The coordinator has answered. */
    public void heard(Link from) {
        if (state != State.JOINED) return;
        heardNs = loop.now();
        coordinator.heard(from);
    }

    /** When the coordinator last answered. Any thread may ask. */
    public long heardNs() {
        return heardNs;
    }

    /** Runs the task when the directory has agreed, or has been out of reach too long; then the lease will run out. */
    public void leave(CallFailure why, LeaveMessage message, Runnable then) {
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
            farewell = message;
            giveUpNs = loop.now() + LEAVE_NS;
            speak();
        } else if (state == State.JOINING && coordinator.unanswered() > 0) {
            state = State.ABANDONING;
            giveUpNs = loop.now() + LEAVE_NS;
        } else if (!isLeaving()) {
            gone();
        }
    }

    public void expired(CallFailure why) {
        failJoining(why);
        gone();
    }

    private void failJoining(CallFailure why) {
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
