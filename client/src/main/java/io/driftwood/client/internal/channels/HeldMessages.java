package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.ChangeSet;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leases that the program has, and the acknowledgements and releases that it owes (T2). Those are sent until they are
 * answered, since a lease with no time would otherwise last as long as the program.
 */
public final class HeldMessages {
    /** They have no caller to give up, so a deadline only makes them start again. */
    private static final long DEADLINE_NS = 3_600_000 * MS;

    private static final long RETRY_NS = 50 * MS;

    private static final CallFailure LET_GO =
            new CallFailure(CallFailure.Kind.CLOSED, "the scope or the client closed while a message was being read");

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ProgramRoots roots;
    private final LongConsumer onUnseen;
    private final Runnable onSettled;

    private final Map<Access.Acknowledge, Kept> kept = new LinkedHashMap<>();
    private final Map<RootSet, Set<Kept>> byOwner = new HashMap<>();
    /** By channel: the messages that are going back unseen, until the shard has said that they have. */
    private final Map<Long, Set<Access.Acknowledge>> returning = new HashMap<>();

    final UnreadMessages unread = new UnreadMessages();

    private int owed;

    /** The call that a message was leased for. */
    public interface Recipient {
        /** Fails the call unless it has ended. True if its caller has the message for good, so that it is to be acknowledged. */
        boolean endAndTellIfReceived(CallFailure why);
    }

    /** A lease that belongs to a scope. */
    private static final class Kept {
        final HeldMessage message;
        RootSet owner;
        Recipient recipient;
        final RootSet holdsChannel = new RootSet();

        /** How many commits under way acknowledge it. A release waits for them, or it would make them fail. */
        int commits;

        boolean isWanted = true;

        /** Whether no caller will have had it, if it goes back. */
        boolean isUnseen;

        boolean isSetAside;

        Kept(HeldMessage message, RootSet owner, Recipient recipient) {
            this.recipient = recipient;
            this.message = message;
            this.owner = owner;
            isUnseen = message.terms().leaseMs() == 0;
        }
    }

    HeldMessages(
            ProgramLoop loop, Dispatcher dispatcher, ProgramRoots roots, LongConsumer onUnseen, Runnable onSettled) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.roots = roots;
        this.onUnseen = onUnseen;
        this.onSettled = onSettled;
    }

    /** While a {@link Receive} is taking it. The lease lasts no longer than the root set. */
    public void keep(HeldMessage message, RootSet owner, Recipient recipient) {
        Kept lease = new Kept(message, owner, recipient);
        roots.hold(lease.holdsChannel, message.terms().channel());
        kept.put(message.acknowledgement(), lease);
        own(lease);
    }

    /**
     * The lease of a message that a caller could not read is to last as long as another root set, which holds what it points to.
     *
     * @return for how long the message has been in the program's way, or 0 if its lease can't be made to last
     */
    public long setAside(HeldMessage message, RootSet heir, Recipient recipient) {
        Kept lease = kept.get(message.acknowledgement());
        if (lease == null) return 0;
        roots.holdEdges(heir, message.image(), 0);
        disown(lease);
        lease.owner = heir;
        lease.recipient = recipient;
        lease.isUnseen = false;
        if (!lease.isSetAside) unread.countAside(message.terms().channel(), 1);
        lease.isSetAside = true;
        own(lease);
        return message.terms().leaseMs() == 0 ? unread.meet(message, loop.now()) : 0;
    }

    private void own(Kept lease) {
        byOwner.computeIfAbsent(lease.owner, none -> new LinkedHashSet<>()).add(lease);
    }

    private void disown(Kept lease) {
        byOwner.computeIfPresent(lease.owner, (owner, all) -> all.remove(lease) && all.isEmpty() ? null : all);
    }

    /** Ends a lease that is still kept: by an acknowledgement if its recipient has the message for good, or else by a release. */
    public void letGo(HeldMessage message) {
        Kept lease = kept.get(message.acknowledgement());
        if (lease == null) return;
        lease.isWanted = false;
        if (lease.commits > 0) return;
        if (lease.recipient.endAndTellIfReceived(LET_GO)) owe(new Acknowledgement(message.acknowledgement()));
        else if (lease.isUnseen) giveBack(message);
        else owe(new Release(message.acknowledgement()));
        forget(lease);
    }

    /** The same, if its call was given up before it could return it. */
    public void letGoUnseen(HeldMessage message) {
        Kept lease = kept.get(message.acknowledgement());
        if (lease != null) lease.isUnseen = true;
        letGo(message);
    }

    /** For one that no caller has had, and so that no later message may overtake. */
    void giveBack(HeldMessage message) {
        long channel = message.terms().channel();
        returning.computeIfAbsent(channel, none -> new HashSet<>()).add(message.acknowledgement());
        onUnseen.accept(channel);
        owe(new Release(message.acknowledgement()));
    }

    boolean isGivingBackTo(long channel) {
        return returning.containsKey(channel);
    }

    /** A scope is closing. */
    public void letGoAllOf(RootSet owner) {
        Set<Kept> leases = byOwner.isEmpty() ? null : byOwner.get(owner);
        if (leases != null) for (Kept lease : List.copyOf(leases)) letGo(lease.message);
    }

    void letGoAll() {
        for (Kept lease : List.copyOf(kept.values())) letGo(lease.message);
    }

    /** The program has ended, and its fence will end its leases. */
    void end(CallFailure why) {
        List<Kept> all = List.copyOf(kept.values());
        kept.clear();
        byOwner.clear();
        for (Kept lease : all) lease.recipient.endAndTellIfReceived(why);
    }

    private void forget(Kept lease) {
        if (!kept.remove(lease.message.acknowledgement(), lease)) return;
        if (lease.isSetAside) unread.countAside(lease.message.terms().channel(), -1);
        roots.release(lease.holdsChannel);
        disown(lease);
        if (isSettled()) onSettled.run();
    }

    boolean isSettled() {
        return owed == 0 && kept.isEmpty();
    }

    /** Keeps the leases that a commit acknowledges until it has ended. Returns the caller that the commit must be given. */
    public Caller<long[]> keepDuring(ChangeSet changes, Caller<long[]> caller) {
        if (kept.isEmpty()) return caller;
        List<Kept> leases = new ArrayList<>();
        for (Access write : changes.writes()) {
            Kept lease = write instanceof Access.Acknowledge acknowledgement ? kept.get(acknowledgement) : null;
            if (lease == null) continue;
            lease.commits++;
            leases.add(lease);
        }
        return leases.isEmpty() ? caller : new Commit(leases, caller);
    }

    private final class Commit implements Caller<long[]> {
        private final List<Kept> leases;
        private final Caller<long[]> caller;

        Commit(List<Kept> leases, Caller<long[]> caller) {
            this.leases = leases;
            this.caller = caller;
        }

        @Override
        public boolean done(long @Nullable [] newObjects) {
            for (Kept lease : leases) forget(lease);
            return caller.done(newObjects);
        }

        @Override
        public void failed(CallFailure failure) {
            for (Kept lease : leases) if (--lease.commits == 0 && !lease.isWanted) letGo(lease.message);
            caller.failed(failure);
        }

        @Override
        public void overdue(String why) {
            caller.overdue(why);
        }

        @Override
        public boolean hasGivenUp() {
            return caller.hasGivenUp();
        }
    }

    private void owe(Owed request) {
        owed++;
        dispatcher.submit(request, loop.now() + DEADLINE_NS);
    }

    private void paid() {
        owed--;
        if (isSettled()) onSettled.run();
    }

    private abstract class Owed extends Request {
        final Access.Acknowledge lease;

        Owed(Access.Acknowledge lease) {
            super(24);
            this.lease = lease;
        }

        abstract Owed again();

        @Override
        protected void onReply(Reader in) {
            ended();
        }

        private void ended() {
            returning.computeIfPresent(
                    lease.object(), (channel, all) -> all.remove(lease) && all.isEmpty() ? null : all);
            paid();
        }

        @Override
        protected void onFailure(CallFailure failure) {
            if (failure.kind() != CallFailure.Kind.REFUSED) {
                ended();
                return;
            }
            // T1: the next try may name only what has been held ever since this one ended.
            RootSet meanwhile = new RootSet();
            for (int i = 0; i < refCount(); i++) roots.hold(meanwhile, heldRef(i));
            loop.after(RETRY_NS, () -> {
                owe(again());
                roots.release(meanwhile);
                paid();
            });
        }
    }

    private final class Acknowledgement extends Owed {
        Acknowledgement(Access.Acknowledge lease) {
            super(lease);
            op(Op.ACKNOWLEDGE);
            ref(lease.object(), Use.TARGET);
            ops.i64(lease.cell()).i32(lease.attempt());
        }

        @Override
        Owed again() {
            return new Acknowledgement(lease);
        }
    }

    /** It names no object, so its scope need not be open. */
    private final class Release extends Owed {
        Release(Access.Acknowledge lease) {
            super(lease);
            onlyAt(Refs.shard(lease.object()));
            op(Op.RELEASE);
            ops.i64(lease.cell()).i32(lease.attempt());
        }

        @Override
        Owed again() {
            return new Release(lease);
        }
    }
}
