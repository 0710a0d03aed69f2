package io.driftwood.client.internal.rpc;

/** How many requests the program has sent and had no answer to, as a measure of how busy it is. */
final class RequestsInFlight {
    private static final int BUSY = 16;

    private int count;

    void sent(int requests) {
        count += requests;
    }

    void resolved(int requests) {
        count -= requests;
    }

    boolean isBusy() {
        return count >= BUSY;
    }
}
