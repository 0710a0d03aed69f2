package io.driftwood.client.program;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The channels that the program is sending to or waiting on at the moment (T2). */
final class Channels {
    private final Program program;
    private final Map<Long, Outbox> outboxes = new LinkedHashMap<>();
    private final Map<Long, Inbox> inboxes = new LinkedHashMap<>();
    /** Those that have had a message in the last moments. */
    private final List<Inbox> lively = new ArrayList<>();

    Channels(Program program) {
        this.program = program;
    }

    void send(Request request) {
        outboxes.computeIfAbsent(request.sendsTo, channel -> new Outbox(program))
                .send(request);
    }

    void sendAgain(Request request, long delayNs, Failure why) {
        Outbox outbox = outboxes.get(request.sendsTo);
        if (outbox != null) outbox.sendAgain(request, delayNs, why);
    }

    void sent(Request request, boolean ran) {
        Outbox outbox = outboxes.get(request.sendsTo);
        if (outbox == null) return;
        outbox.ended(request, ran);
        if (outbox.isIdle()) outboxes.remove(request.sendsTo, outbox);
    }

    void receive(long channel, Hand hand, long untilNs, long timeoutNs, Caller<byte[]> caller) {
        inboxes.computeIfAbsent(channel, key -> new Inbox(program, channel)).receive(hand, untilNs, timeoutNs, caller);
    }

    void woken(long channel) {
        Inbox inbox = inboxes.get(channel);
        if (inbox != null) inbox.woken();
    }

    void becameLively(Inbox inbox) {
        lively.add(inbox);
    }

    void beforeFlush() {
        if (!lively.isEmpty()) lively.removeIf(inbox -> !inbox.takeAlong());
    }

    void forget(long channel) {
        inboxes.remove(channel);
    }

    /** The sends fail with all the other requests. */
    void end(Failure why) {
        outboxes.clear();
        for (Inbox inbox : List.copyOf(inboxes.values())) inbox.failAll(why);
    }
}
