package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.channels.OrderedCommit.Position;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.AdminClient;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.wire.Refs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The channels that the program is sending to or waiting on at the moment (T2). */
public final class ChannelTable {
    // Each is long enough for a failover.
    private static final long CALL_OFF_NS = 1000 * MS;
    private static final long CLOSE_NS = 3000 * MS;

    /** For how long a close tries to put messages back, if it can hand them whole to a caller instead. */
    public static final long PATIENT_CLOSE_NS = 30_000 * MS;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ShardSessions sessions;
    private final ProgramRoots roots;

    private final Map<Long, ChannelSender> senders = new LinkedHashMap<>();
    private final Map<Long, ChannelReceiver> receivers = new LinkedHashMap<>();
    /** Those that have had a message in the last moments. */
    private final List<ChannelReceiver> lively = new ArrayList<>();

    private final ArrayDeque<Runnable> afterClose = new ArrayDeque<>();
    final StrandedList stranded;
    final AdminClient admin;

    private @Nullable CallFailure closing;
    private boolean isCloseHeard;

    public ChannelTable(
            ProgramLoop loop,
            Dispatcher dispatcher,
            AdminClient admin,
            ShardSessions sessions,
            ProgramRoots roots,
            IntSupplier program) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.admin = admin;
        this.sessions = sessions;
        this.roots = roots;
        stranded = new StrandedList(sessions, program);
    }

    /** Any thread may call this, before the request is submitted. */
    public void keepInOrder(Request request, long channel) {
        request.orderBy(new OrderedSend(this, channel, request));
    }

    void send(OrderedSend send) {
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
     * @param commit is given what it must show each deciding write to, before it submits that
     */
    public void afterEarlierSends(
            long[] channels, long deadlineNs, Caller<?> caller, Consumer<Consumer<Request>> commit) {
        List<Position> positions = new ArrayList<>();
        LaterSend later = new LaterSend(caller, () -> commit.accept(decision -> keepBehind(positions, decision)));
        for (long channel : channels) {
            ChannelSender sender = senders.get(channel);
            if (sender == null) continue;
            positions.add(new Position(sender, sender.lastSequence()));
            sender.holdUp(later);
        }
        if (later.start()) loop.after(deadlineNs - loop.now(), () -> later.fail(ChannelSender.HELD_UP));
    }

    private void keepBehind(List<Position> positions, Request decision) {
        List<Position> behind =
                positions.stream().filter(Position::hasSendsAhead).toList();
        if (!behind.isEmpty()) decision.orderBy(new OrderedCommit(loop, dispatcher, decision, behind));
    }

    /** @param holder holds the handle on the channel */
    public void receive(long channel, RootSet holder, RootSet rootSet, long untilNs, long timeoutNs, Receive caller) {
        if (closing != null) {
            caller.failed(closing);
            return;
        }
        receivers.computeIfAbsent(channel, this::newReceiver).receive(holder, rootSet, untilNs, timeoutNs, caller);
    }

    private ChannelReceiver newReceiver(long channel) {
        return new ChannelReceiver(loop, dispatcher, roots, this, sessions.get(Refs.shard(channel)), channel);
    }

    /** Takes on what the client's last program left {@link #stranded}. Before the first receive. */
    public void inherit(List<StrandedMessage> messages) {
        if (loop.ended() != null) {
            messages.forEach(stranded::add);
            return;
        }
        messages.stream()
                .collect(Collectors.groupingBy(StrandedMessage::channel, LinkedHashMap::new, Collectors.toList()))
                .forEach((channel, its) ->
                        receivers.computeIfAbsent(channel, this::newReceiver).inherit(its));
    }

    /** The receive ends soon: with a message if one is on its way to it and comes in time, or else with nothing. */
    public void callOff(long channel, Receive caller) {
        ChannelReceiver receiver = receivers.get(channel);
        if (receiver == null) return;
        receiver.callOff(caller);
        loop.after(CALL_OFF_NS, () -> {
            // It may have been reading a message, which is now nobody's.
            if (caller.done(null) && receivers.get(channel) == receiver) receiver.woken();
        });
    }

    /**
     * Takes no more messages. Runs the task when all that were taken have reached a caller or are back, or that has taken too long, or
     * the program has ended.
     *
     * @param patienceNs how long is too long, for messages that no receive wants
     */
    public void close(CallFailure why, long patienceNs, Runnable then) {
        afterClose.add(then);
        if (closing == null) lookAgainSoon(why, patienceNs);
        closing = why;
        for (ChannelReceiver receiver : List.copyOf(receivers.values())) receiver.close();
        if (loop.ended() != null || isSettled()) closed();
    }

    /** Before {@link #close}: its caller will be given what is {@link #stranded}. */
    public void expectCaller() {
        isCloseHeard = true;
    }

    boolean isCloseHeard() {
        return isCloseHeard;
    }

    /** The messages that the program had taken for nobody, or may have, and had not put back when it ended. */
    public List<StrandedMessage> stranded() {
        return stranded.all();
    }

    /** The messages that it has and that may yet go back. A take with no answer is none: every consumer of an empty channel has those. */
    public List<StrandedMessage> messagesInHand() {
        if (loop.ended() != null)
            return stranded().stream().filter(StrandedMessage::isInHand).toList();
        return receivers.values().stream()
                .flatMap(ChannelReceiver::messagesInHand)
                .toList();
    }

    boolean isClosing() {
        return closing != null;
    }

    private boolean isSettled() {
        return receivers.values().stream().allMatch(ChannelReceiver::isSettled);
    }

    private void lookAgainSoon(CallFailure why, long patienceNs) {
        loop.afterEvenIfEnded(CLOSE_NS, () -> stopWaitingForReceives(why, patienceNs - CLOSE_NS));
    }

    /** Only messages that no receive wants are worth a longer wait, since there may be nobody to hand them to. */
    private void stopWaitingForReceives(CallFailure why, long patienceNs) {
        for (ChannelReceiver receiver : List.copyOf(receivers.values())) receiver.stopReading(why);
        boolean hasUnwanted = receivers.values().stream().anyMatch(ChannelReceiver::hasUnwanted);
        if (loop.ended() == null && hasUnwanted && patienceNs > 0) lookAgainSoon(why, patienceNs);
        else closed();
    }

    /** Not at once, since a reply may be half read. */
    void checkSettled() {
        if (isSettled()) loop.afterEvenIfEnded(0, this::closed);
    }

    private void closed() {
        while (!afterClose.isEmpty()) afterClose.remove().run();
    }

    public void woken(long channel) {
        ChannelReceiver receiver = receivers.get(channel);
        if (receiver != null) receiver.woken();
    }

    void becameLively(ChannelReceiver receiver) {
        lively.add(receiver);
    }

    public void beforeFlush() {
        if (!lively.isEmpty()) lively.removeIf(receiver -> !receiver.takeAlong());
    }

    void forget(long channel) {
        receivers.remove(channel);
    }

    /** The sends fail with all the other requests. */
    public void end(CallFailure why) {
        for (ChannelSender sender : senders.values()) sender.failLaterSends(why);
        senders.clear();
        for (ChannelReceiver receiver : List.copyOf(receivers.values())) receiver.end(why);
        if (closing != null) loop.afterEvenIfEnded(0, this::closed);
    }
}
