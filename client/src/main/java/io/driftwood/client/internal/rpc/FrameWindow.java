package io.driftwood.client.internal.rpc;

/** A session's unanswered frames of one kind, reads or writes, and the bound on them. */
final class FrameWindow {
    static final int FRAME_REQUESTS = 512;
    /**
     * All that is unanswered may reach a leader at once, as it does a new one. If that took it longer than an election, it
     * would be deposed, and so would the next.
     */
    private static final int MAX_REQUESTS = 2 * FRAME_REQUESTS;

    private final int maxFrames;
    private int frames;
    private int requests;

    FrameWindow(int maxFrames) {
        this.maxFrames = maxFrames;
    }

    /** Whether a frame of these queued requests may go. A smaller one would use up the frames sooner, so it waits. */
    boolean hasRoomFor(int queued) {
        return frames < maxFrames && requests + Math.min(queued, FRAME_REQUESTS) <= MAX_REQUESTS;
    }

    void sent(RequestFrame frame) {
        frames++;
        requests += frame.requests.size();
    }

    void resolved(RequestFrame frame) {
        frames--;
        requests -= frame.requests.size();
    }

    int frames() {
        return frames;
    }

    int requests() {
        return requests;
    }
}
