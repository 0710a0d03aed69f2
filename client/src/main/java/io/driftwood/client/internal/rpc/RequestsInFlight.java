package io.driftwood.client.internal.rpc;

/** How many requests the program has sent and had no answer to, as a measure of how busy it is. */
final class RequestsInFlight {
    private static final int BUSY = 16;
    private static final int SHARING_FOR_EACH_SHARD = 4;

    private int count;
    private int afterSending;

    void sent(int requests) {
        count += requests;
        afterSending = count;
    }

    void resolved(int requests) {
        count -= requests;
    }

    boolean isBusy() {
        return count >= BUSY;
    }

    /**
     * Whether there are enough for each shard that one more would seldom need a packet of its own. It goes by the last
     * sending: between a turn's replies and its sending, even a busy program may have little in flight.
     */
    boolean sharePackets(int shards) {
        return afterSending >= Math.max(BUSY, SHARING_FOR_EACH_SHARD * shards);
    }
}
