package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The channels that the program is sending to or waiting on at the moment (T2). */
public final class ChannelTable {
    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ShardSessions sessions;
    private final ProgramRoots roots;

    private final Map<Long, ChannelSender> senders = new LinkedHashMap<>();
    private final Map<Long, ChannelReceiver> receivers = new LinkedHashMap<>();
    /** Those that have had a message in the last moments. */
    private final List<ChannelReceiver> lively = new ArrayList<>();

    public ChannelTable(ProgramLoop loop, Dispatcher dispatcher, ShardSessions sessions, ProgramRoots roots) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.sessions = sessions;
        this.roots = roots;
    }

    /** Any thread may call this, before the request is submitted. */
    public void keepInOrder(Request request, long channel) {
        request.orderBy(new OrderedSend(this, channel, request));
    }

    void send(OrderedSend send) {
        senders.computeIfAbsent(send.channel, channel -> new ChannelSender(loop, dispatcher))
                .send(send);
    }

    void sendAgain(OrderedSend send, long delayNs, CallFailure why) {
        ChannelSender sender = senders.get(send.channel);
        if (sender != null) sender.sendAgain(send, delayNs, why);
    }

    void sent(OrderedSend send, boolean ran) {
        ChannelSender sender = senders.get(send.channel);
        if (sender == null) return;
        sender.ended(send, ran);
        if (sender.isIdle()) senders.remove(send.channel, sender);
    }

    public void receive(long channel, RootSet rootSet, long untilNs, long timeoutNs, Caller<byte[]> caller) {
        receivers
                .computeIfAbsent(
                        channel,
                        key -> new ChannelReceiver(
                                loop, dispatcher, roots, this, sessions.get(Refs.shard(channel)), channel))
                .receive(rootSet, untilNs, timeoutNs, caller);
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
        senders.clear();
        for (ChannelReceiver receiver : List.copyOf(receivers.values())) receiver.failAll(why);
    }
}
