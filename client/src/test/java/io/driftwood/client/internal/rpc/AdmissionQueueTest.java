package io.driftwood.client.internal.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.wire.Reader;
import org.junit.jupiter.api.Test;

/** A1: what a queue makes of writes that take far longer than its quickest read. */
class AdmissionQueueTest {
    private static final long MS = 1_000_000;
    private static final int UNDER_WAY = 500;

    private static final class Dummy extends Request {
        Dummy() {
            super(1);
        }

        @Override
        protected void onReply(Reader in) {}

        @Override
        protected void onFailure(CallFailure failure) {}
    }

    @Test
    void aSlowDiskWidensTheWindow() {
        assertTrue(mostPerTurn(18 * MS, 0) > 2 * mostPerTurn(MS, 0));
    }

    @Test
    void theProgramsOwnLongTurnsDoNot() {
        assertEquals(mostPerTurn(MS, MS), mostPerTurn(18 * MS, MS));
    }

    @Test
    void aFewQuickReadsAreNoSignOfASlowDisk() {
        AdmissionQueue queue = new AdmissionQueue(new Backlog(0), 0);
        for (long nowNs = MS; nowNs <= 600 * MS; nowNs += MS) {
            long tookNs = nowNs > 300 * MS ? 100 * MS : MS;
            queue.answered(frame(false, nowNs - (nowNs % (10 * MS) == 0 ? MS : tookNs)), UNDER_WAY, nowNs);
            queue.answered(frame(true, nowNs - tookNs), UNDER_WAY, nowNs);
        }
        assertEquals(mostPerTurn(MS, 0), queue.mostThisTurn(Integer.MAX_VALUE));
    }

    /** After 300 ms of quick answers, and 300 in which writes take so long. */
    private static int mostPerTurn(long writeNs, long busyNsPerMs) {
        Backlog backlog = new Backlog(0);
        AdmissionQueue queue = new AdmissionQueue(backlog, 0);
        for (long nowNs = MS; nowNs <= 600 * MS; nowNs += MS) {
            backlog.busyNs += busyNsPerMs;
            queue.answered(frame(false, nowNs - MS), UNDER_WAY, nowNs);
            queue.answered(frame(true, nowNs - (nowNs > 300 * MS ? writeNs : MS)), UNDER_WAY, nowNs);
        }
        return queue.mostThisTurn(Integer.MAX_VALUE);
    }

    private static RequestFrame frame(boolean writes, long sentNs) {
        RequestFrame frame = new RequestFrame(1, writes, false, 0, 2);
        frame.requests.add(new Dummy());
        frame.requests.add(new Dummy());
        frame.firstSentNs = sentNs;
        return frame;
    }
}
