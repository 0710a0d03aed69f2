package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.PassedReplyMessage;
import io.driftwood.wire.message.RequestList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * I4. Matches requests that one shard has passed on to another with that one's answers, whichever comes first. An answer names
 * its request by repeating it. It shows only immutable objects, so it is right whenever it is used, and is used only once the
 * program holds its target: all that it leads to is then kept alive by edges that can't be cut (I3).
 */
final class PassedReplies {
    private static final int MAX_EARLY_BYTES = 4 << 20;
    private static final int OVERHEAD_BYTES = 128;
    private static final long KEEP_NS = 100 * MS;

    private final ProgramLoop loop;
    private final OutcomeHandler handler;
    /** By the request's bytes. Neither has a key that the other has. */
    private final Map<Key, ArrayDeque<Waiting>> waiting = new HashMap<>();

    private final Map<Key, ArrayDeque<Answer>> early = new HashMap<>();
    private final ArrayDeque<Waiting> waitingInOrder = new ArrayDeque<>();
    private final ArrayDeque<Answer> earlyInOrder = new ArrayDeque<>();
    private int earlyBytes;
    private boolean isTimerSet;

    private record Key(byte[] ops) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Key that && Arrays.equals(ops, that.ops);
        }

        @Override
        public int hashCode() {
            return ops.length < 9 ? 0 : Long.hashCode(Bytes.i64(ops, 1) * 0x9E3779B97F4A7C15L);
        }
    }

    private record Waiting(Key key, Request request, long untilNs) {}

    private record Answer(Key key, int shard, Outcome outcome, byte[] results, long cameNs) {
        int bytes() {
            return OVERHEAD_BYTES + key.ops.length + results.length;
        }
    }

    PassedReplies(ProgramLoop loop, OutcomeHandler handler) {
        this.loop = loop;
        this.handler = handler;
    }

    /** If no answer comes in time, the request is dispatched as usual. */
    void await(Request request, long patienceNs) {
        Key key = new Key(request.ops.toArray());
        ArrayDeque<Answer> answers = early.get(key);
        if (answers != null) {
            Answer answer = answers.remove();
            if (answers.isEmpty()) early.remove(key);
            settle(request, answer);
            return;
        }
        Waiting waiter = new Waiting(key, request, loop.now() + patienceNs);
        waiting.computeIfAbsent(key, none -> new ArrayDeque<>(1)).add(waiter);
        waitingInOrder.add(waiter);
        if (!isTimerSet) loop.after(patienceNs, this::giveUpOnLate);
        isTimerSet = true;
    }

    private void giveUpOnLate() {
        while (!waitingInOrder.isEmpty() && loop.now() - waitingInOrder.element().untilNs >= 0) {
            Waiting late = waitingInOrder.remove();
            ArrayDeque<Waiting> same = waiting.get(late.key);
            if (same == null || same.element() != late) continue;
            same.remove();
            if (same.isEmpty()) waiting.remove(late.key);
            if (!late.request.ended) handler.dispatch(late.request);
        }
        isTimerSet = !waitingInOrder.isEmpty();
        if (isTimerSet) loop.after(Math.max(MS, waitingInOrder.element().untilNs - loop.now()), this::giveUpOnLate);
    }

    /** @param in at the outcomes */
    void received(int shard, PassedReplyMessage reply, Reader in) {
        List<Answer> answers = new ArrayList<>();
        Reader results = new Reader();
        for (Reader requests = Reader.of(reply.requests()); requests.hasMore(); ) {
            Key key = new Key(requests.bytes());
            Outcome outcome = RequestList.nextOutcome(in, results);
            answers.add(new Answer(key, shard, outcome, results.rest(), loop.now()));
        }
        for (Answer answer : answers) {
            ArrayDeque<Waiting> same = waiting.get(answer.key);
            if (same == null) {
                keep(answer);
                continue;
            }
            Request request = same.remove().request;
            if (same.isEmpty()) waiting.remove(answer.key);
            settle(request, answer);
        }
    }

    private void keep(Answer answer) {
        early.computeIfAbsent(answer.key, none -> new ArrayDeque<>(1)).add(answer);
        earlyInOrder.add(answer);
        earlyBytes += answer.bytes();
        while (!earlyInOrder.isEmpty()
                && (earlyBytes > MAX_EARLY_BYTES || loop.now() - earlyInOrder.element().cameNs > KEEP_NS)) {
            Answer old = earlyInOrder.remove();
            earlyBytes -= old.bytes();
            ArrayDeque<Answer> same = early.get(old.key);
            if (same == null || same.element() != old) continue;
            same.remove();
            if (same.isEmpty()) early.remove(old.key);
        }
    }

    private void settle(Request request, Answer answer) {
        if (request.ended) return;
        if (answer.outcome == Outcome.OK) {
            handler.settle(request, answer.shard, Outcome.OK, Reader.of(answer.results));
        } else {
            request.expectsImmutable = answer.outcome != Outcome.UNCONFIRMED;
            handler.dispatch(request);
        }
    }
}
