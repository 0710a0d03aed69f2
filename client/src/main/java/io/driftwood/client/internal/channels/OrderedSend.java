package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.rpc.Request;

/**
 * A request that sends to a channel. It must not overtake, or be overtaken by, this program's other sends to that
 * channel (T2).
 */
final class OrderedSend implements Request.Sequencer {
    private final ChannelTable table;
    final long channel;
    final Request request;

    /** Its place among this program's sends to the channel. */
    long sequence;

    boolean launched;
    boolean isOver;

    OrderedSend(ChannelTable table, long channel, Request request) {
        this.table = table;
        this.channel = channel;
        this.request = request;
    }

    @Override
    public void admit() {
        table.send(this);
    }

    @Override
    public void retryAfter(long delayNs, CallFailure ifTooLate) {
        table.sendAgain(this, delayNs, ifTooLate);
    }

    @Override
    public void ended(boolean ran) {
        table.sent(this, ran);
    }
}
