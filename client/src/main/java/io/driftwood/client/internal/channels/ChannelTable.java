package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.channels.OrderedCommit.Position;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.client.internal.transactions.ChangeSet;
import io.driftwood.wire.Refs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The channels that the program is sending to or waiting on at the moment (T2). */
public final class ChannelTable {
    /** For a close to send what it owes. It is long enough for a failover. */
    private static final long CLOSE_NS = 3000 * MS;

    private static final long POLL_NS = 5 * MS;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ShardSessions sessions;
    private final ProgramRoots roots;

    private final Map<Long, ChannelSender> senders = new LinkedHashMap<>();
    /** By channel, and then by terms. */
    private final Map<Long, Map<LeaseTerms, ChannelReceiver>> receivers = new LinkedHashMap<>();
    /** Those that have had a message in the last moments. */
    private final List<ChannelReceiver> lively = new ArrayList<>();

    private final ArrayDeque<Runnable> afterClose = new ArrayDeque<>();
    /** The commits that wait for earlier sends. They are no requests yet, so nothing else would end them with the program. */
    private final Set<LaterSend> heldUp = new LinkedHashSet<>();

    private final SendLines lines;
    public final HeldMessages held;

    private @Nullable CallFailure closing;
    private int holdsOnClose;

    public ChannelTable(ProgramLoop loop, Dispatcher dispatcher, ShardSessions sessions, ProgramRoots roots) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.sessions = sessions;
        this.roots = roots;
        lines = new SendLines(loop, ChannelSender.HELD_UP);
        held = new HeldMessages(loop, dispatcher, roots, this::releasing, this::checkSettled);
    }

    /** Any thread may call this, before the request is submitted. */
    public void keepInOrder(Request request, long channel) {
        request.orderBy(new OrderedSend(this, channel, request));
    }

    void send(OrderedSend send) {
        int shard = Refs.shard(send.channel);
        if (lines.isEmpty(shard)) sendNow(send);
        else
            lines.join(
                    shard,
                    send.request.deadlineNs(),
                    Runnable::run,
                    () -> sendNow(send),
                    why -> dispatcher.fail(send.request, why));
    }

    private void sendNow(OrderedSend send) {
        senders.computeIfAbsent(
                        send.channel,
                        channel -> new ChannelSender(loop, dispatcher, idle -> senders.remove(channel, idle)))
                .send(send);
    }

    void sendAgain(OrderedSend send, long delayNs, CallFailure why) {
        ChannelSender sender = senders.get(send.channel);
        if (sender != null) sender.sendAgain(send, delayNs, why);
    }

    void sent(OrderedSend send, boolean ran) {
        ChannelSender sender = senders.get(send.channel);
        if (sender != null) sender.ended(send, ran);
    }

    /**
     * Begins a commit in its turn among the sends to these channels.
     *
     * @param takeBlanks is given the home, if that has all the channels, and what to run once the commit needs no blanks from there
     * @param commit is given what it must show each deciding write to, before it submits that
     */
    public void afterEarlierSends(
            ChangeSet changes,
            long deadlineNs,
            Caller<?> caller,
            BiConsumer<Integer, Runnable> takeBlanks,
            Consumer<Consumer<Request>> commit) {
        LaterSend inLine = new LaterSend(caller, heldUp, () -> takePlace(changes, deadlineNs, caller, commit));
        boolean sendsOnlyAtHome = changes.sendsOnlyAtHome();
        int[] shards = changes.shardsOfChannels();
        for (int i = 0; i < shards.length; i++) inLine.awaitOneMore();
        for (int shard : shards) {
            Consumer<Runnable> prepare = sendsOnlyAtHome ? ready -> takeBlanks.accept(shard, ready) : Runnable::run;
            lines.join(shard, deadlineNs, prepare, inLine::oneFewer, inLine::fail);
        }
    }

    private void takePlace(ChangeSet changes, long deadlineNs, Caller<?> caller, Consumer<Consumer<Request>> commit) {
        List<Position> positions = new ArrayList<>();
        LaterSend later =
                new LaterSend(caller, heldUp, () -> commit.accept(decision -> keepBehind(positions, decision)));
        boolean sendsOnlyAtHome = changes.sendsOnlyAtHome();
        for (long channel : changes.channels()) {
            ChannelSender sender = senders.get(channel);
            if (sender == null) continue;
            Position position = new Position(sender, sender.lastSequence());
            positions.add(position);
            if (sendsOnlyAtHome) sender.holdUp(later);
            else awaitEnd(position, later, deadlineNs);
        }
        if (later.start()) loop.after(deadlineNs - loop.now(), () -> later.fail(ChannelSender.HELD_UP));
    }

    /** A send that is prepared joins its queue only later, when an earlier one that was turned down could get in behind it. */
    private void awaitEnd(Position position, LaterSend commit, long deadlineNs) {
        if (!position.hasSendsAhead()) return;
        commit.awaitOneMore();
        pollForEnd(position, commit, deadlineNs);
    }

    private void pollForEnd(Position position, LaterSend commit, long deadlineNs) {
        loop.after(POLL_NS, () -> {
            if (!position.hasSendsAhead()) commit.oneFewer();
            else if (loop.now() - deadlineNs < 0) pollForEnd(position, commit, deadlineNs);
        });
    }

    private void keepBehind(List<Position> positions, Request decision) {
        if (positions.isEmpty()) return;
        List<Position> behind =
                positions.stream().filter(Position::hasSendsAhead).toList();
        if (!behind.isEmpty()) decision.orderBy(new OrderedCommit(loop, dispatcher, decision, behind));
    }

    /** The channel must be held at this instant. */
    public void receive(LeaseTerms terms, RootSet rootSet, long untilNs, long timeoutNs, Receive caller) {
        if (closing != null) {
            caller.failed(closing);
            return;
        }
        receivers
                .computeIfAbsent(terms.channel(), channel -> new LinkedHashMap<>())
                .computeIfAbsent(terms, this::newReceiver)
                .receive(rootSet, untilNs, timeoutNs, caller);
    }

    private ChannelReceiver newReceiver(LeaseTerms terms) {
        return new ChannelReceiver(loop, dispatcher, roots, this, sessions.get(Refs.shard(terms.channel())), terms);
    }

    private Collection<ChannelReceiver> receiversOf(long channel) {
        return receivers.getOrDefault(channel, Map.of()).values();
    }

    private void releasing(long channel) {
        receiversOf(channel).forEach(ChannelReceiver::releasing);
    }

    /** Nobody asks meanwhile, or calls with different terms could send back each other's messages for ever. */
    boolean isOvertaking(long channel) {
        for (ChannelReceiver receiver : receiversOf(channel)) if (receiver.isOvertaking()) return true;
        return false;
    }

    void wakeOthers(long channel, ChannelReceiver awake) {
        for (ChannelReceiver receiver : List.copyOf(receiversOf(channel))) if (receiver != awake) receiver.woken();
    }

    public void woken(long channel) {
        List.copyOf(receiversOf(channel)).forEach(ChannelReceiver::woken);
    }

    void becameLively(ChannelReceiver receiver) {
        lively.add(receiver);
    }

    public void beforeFlush() {
        if (!lively.isEmpty()) lively.removeIf(receiver -> !receiver.leaseAlong());
    }

    void forget(LeaseTerms terms) {
        receivers.computeIfPresent(
                terms.channel(), (channel, all) -> all.remove(terms) != null && all.isEmpty() ? null : all);
        checkSettled();
    }

    /**
     * Leases no more, and releases what it holds. Runs the task when the shards have all that it owes them, or that has taken
     * too long, or the program has ended.
     */
    public void close(CallFailure why, Runnable then) {
        afterClose.add(then);
        if (closing == null) loop.afterEvenIfEnded(CLOSE_NS, this::closed);
        closing = why;
        endReceives(why);
        held.letGoAll();
        if (loop.ended() != null || mayClose()) closed();
    }

    /** Returns the task that ends the hold. */
    public Runnable holdUpClose() {
        holdsOnClose++;
        return () -> {
            holdsOnClose--;
            if (closing != null && mayClose()) closed();
        };
    }

    private boolean mayClose() {
        return holdsOnClose == 0 && isSettled();
    }

    private void endReceives(CallFailure why) {
        for (ChannelReceiver receiver : receivers.values().stream()
                .flatMap(all -> all.values().stream())
                .toList()) receiver.end(why);
    }

    /** Whether the program has no lease, and has asked for none. */
    public boolean isSettled() {
        return receivers.isEmpty() && held.isSettled();
    }

    /** Not at once, since a reply may be half read. */
    private void checkSettled() {
        if (closing == null) return;
        loop.afterEvenIfEnded(0, () -> {
            if (mayClose()) closed();
        });
    }

    private void closed() {
        while (!afterClose.isEmpty()) afterClose.remove().run();
    }

    /** The sends fail with all the other requests. */
    public void end(CallFailure why) {
        lines.end(why);
        for (LaterSend commit : List.copyOf(heldUp)) commit.fail(why);
        senders.clear();
        held.end(why);
        endReceives(why);
        if (closing != null) loop.afterEvenIfEnded(0, this::closed);
    }
}
