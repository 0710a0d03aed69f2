package io.driftwood.client.internal.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        assertTrue(mostPerTurn(18 * MS, MS) > 2 * mostPerTurn(MS, MS));
    }

    /** A write takes two of them, and a read one, unless it slips between two. */
    @Test
    void theProgramsOwnLongTurnsDoNot() {
        assertEquals(mostPerTurn(MS, MS), mostPerTurn(18 * MS, 9 * MS));
    }

    @Test
    void aFewQuickReadsAreNoSignOfASlowDisk() {
        AdmissionQueue queue = new AdmissionQueue(new Backlog(0), 0);
        for (long nowNs = MS; nowNs <= 600 * MS; nowNs += MS) {
            long tookNs = nowNs > 300 * MS ? 100 * MS : MS;
            queue.answered(frame(false, nowNs - (nowNs % (10 * MS) == 0 ? MS : tookNs)), UNDER_WAY, true, nowNs);
            queue.answered(frame(true, nowNs - tookNs), UNDER_WAY, true, nowNs);
        }
        assertEquals(mostPerTurn(MS, MS), queue.mostThisTurn(Integer.MAX_VALUE));
    }

    /** Reads stay quick, so the writes' own queue passes for a slow disk. */
    @Test
    void theRateOfCheapCallsDoesNotSizeTheWindowForCostlyOnes() {
        assertEquals(mostPerTurnForCostlyWrites(1), mostPerTurnForCostlyWrites(30));
    }

    /** The interval in which the onset's backlog ends has answers of seconds beside quick ones. With few frames, the queue is unsent. */
    @ParameterizedTest
    @CsvSource({"2, 10000", "3, 10000", "5, 10000", "2, 32", "3, 32", "5, 32"})
    void norDoesTheirOwnQueue(int costMs, int mostFrames) {
        long waitMs = meanWaitMsForCostlyWrites(costMs, mostFrames);
        assertTrue(waitMs < 600, () -> waitMs + " ms");
    }

    /** A shard that does a frame at a time is offered twice what it can do, after cheap calls. Of the last 10 s in 20. */
    private static long meanWaitMsForCostlyWrites(int costMs, long mostFrames) {
        Backlog backlog = new Backlog(0);
        AdmissionQueue queue = new AdmissionQueue(backlog, 0);
        for (long nowNs = MS; nowNs <= 2000 * MS; nowNs += MS)
            for (int i = 0; i < 10; i++) queue.answered(frame(true, nowNs - MS), 1, true, nowNs);
        ArrayDeque<RequestFrame> sent = new ArrayDeque<>();
        LongSummaryStatistics waitsNs = new LongSummaryStatistics();
        for (long nowNs = 2001 * MS; nowNs <= 22_000 * MS; nowNs += MS) {
            boolean isDue = nowNs / MS % costMs == 0;
            for (int i = 0; isDue && i < 2; i++) {
                Request request = new Dummy();
                request.isNewWork = true;
                request.queuedNs = nowNs;
                request.deadlineNs = nowNs + 5000 * MS;
                if (!queue.refuses(request, nowNs)) queue.waiting.add(request);
            }
            for (Request next; (next = queue.release(sent.size(), nowNs)) != null; ) {
                RequestFrame frame = new RequestFrame(1, true, false, 0, 1);
                frame.requests.add(next);
                frame.newWork = 1;
                frame.firstSentNs = nowNs;
                sent.add(frame);
            }
            backlog.requests = sent.size() + queue.waiting.size();
            if (!isDue || sent.isEmpty()) continue;
            RequestFrame done = sent.remove();
            long sentNs = Math.max(done.firstSentNs, nowNs - mostFrames * costMs * MS);
            done.unsentNs = sentNs - done.firstSentNs;
            done.firstSentNs = sentNs;
            queue.answered(done, sent.size(), true, nowNs);
            if (nowNs > 12_000 * MS) waitsNs.accept(nowNs - done.requests.get(0).queuedNs);
        }
        return (long) waitsNs.getAverage() / MS;
    }

    private static int mostPerTurnForCostlyWrites(int cheapFramesPerMs) {
        AdmissionQueue queue = new AdmissionQueue(new Backlog(0), 0);
        for (long nowNs = MS; nowNs <= 2000 * MS; nowNs += MS)
            for (int i = 0; i < cheapFramesPerMs; i++) queue.answered(frame(true, nowNs - MS), 1, true, nowNs);
        for (long nowNs = 2001 * MS; nowNs <= 6000 * MS; nowNs += MS) {
            queue.answered(frame(false, nowNs - MS), 1_000_000, true, nowNs);
            queue.answered(frame(true, nowNs - 1000 * MS), 1_000_000, true, nowNs);
        }
        return queue.mostThisTurn(Integer.MAX_VALUE);
    }

    /** After 300 ms of quick answers, and 300 in which writes take so long, and so do three reads in four. */
    private static int mostPerTurn(long writeNs, long readNs) {
        AdmissionQueue queue = new AdmissionQueue(new Backlog(0), 0);
        for (long nowNs = MS; nowNs <= 600 * MS; nowNs += MS) {
            boolean isLate = nowNs > 300 * MS && nowNs % (4 * MS) != 0;
            queue.answered(frame(false, nowNs - (isLate ? readNs : MS)), UNDER_WAY, true, nowNs);
            queue.answered(frame(true, nowNs - (nowNs > 300 * MS ? writeNs : MS)), UNDER_WAY, true, nowNs);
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
