package io.driftwood.gateway;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One transaction, whose body is in the caller's process.
 *
 * <ol>
 *   <li>{@code begin} enters the real {@code transact}. The body answers it with the number of an attempt, and waits.
 *   <li>The caller's requests use the attempt from other threads, as those that a body waits for may.
 *   <li>{@code commit} makes the body return, and {@code abort} makes it throw.
 *   <li>If the client runs the body again, that answers the same request with the next attempt. The last one's handles are gone.
 * </ol>
 */
final class RelayedTransaction {
    private final HandleTable scope;
    private final Numbering numbers;
    private @Nullable RpcCall waiting;
    private @Nullable HandleTable attempt;
    private @Nullable RuntimeException thrownByBody;

    private static final class BodyThrew extends RuntimeException {
        private static final long serialVersionUID = 1;

        BodyThrew() {
            super("the caller's body has thrown", null, false, false);
        }
    }

    private RelayedTransaction(HandleTable scope, RpcCall begin) {
        this.scope = scope;
        numbers = begin.numbers();
        waiting = begin;
    }

    static void begin(RpcCall call) {
        Work work = Work.of(call);
        new RelayedTransaction(work.table(), call).run(work.scope(), call.is("once"));
    }

    static void commit(RpcCall call) {
        verdictsFor(call).give(call, null);
    }

    static void abort(RpcCall call) {
        Verdicts verdicts = verdictsFor(call);
        RuntimeException ours = call.is("byFailure") ? verdicts.latestFailure : null;
        verdicts.give(call, ours != null ? ours : new BodyThrew());
    }

    private static Verdicts verdictsFor(RpcCall call) {
        Verdicts verdicts = Work.of(call).table().verdicts;
        if (verdicts == null) throw new BadArgumentException("that is a scope, and no attempt at a transaction");
        return verdicts;
    }

    private void run(TypedScope in, boolean isOnce) {
        try {
            HandleTable last = isOnce ? in.transactOnce(this::body) : in.transact(this::body);
            // Otherwise a scope that lasts would keep every transaction that it has had.
            if (last.isEmpty()) dropAttempt();
            if (waiting != null) waiting.replyWith(committed(last));
        } catch (OutcomeUnknownException unknown) {
            HandleTable last = attempt;
            if (waiting != null) waiting.failUnknown(unknown, _ -> RpcCall.plain(committed(last)));
        } catch (RuntimeException | Error thrown) {
            dropAttempt();
            if (waiting == null) return;
            if (thrown == thrownByBody) waiting.replyWith(Map.of());
            else waiting.fail(thrown);
        }
    }

    private static Map<String, ?> committed(@Nullable HandleTable last) {
        return Map.of("ids", last == null ? List.of() : last.newIds());
    }

    private HandleTable body(TypedTransaction tx) {
        dropAttempt();
        RpcCall asking = waiting;
        if (asking == null) throw new ClosedException("the transaction has been abandoned", false);
        var verdicts = new Verdicts();
        HandleTable own = numbers.make(scope.number, number -> new HandleTable(number, scope.heap, tx, verdicts));
        attempt = own;
        asking.replyWith(Map.of("attempt", own.number));
        Verdicts.Verdict verdict = verdicts.await();
        waiting = verdict.call();
        thrownByBody = verdict.thrown();
        if (thrownByBody != null) throw thrownByBody;
        return own;
    }

    private void dropAttempt() {
        if (attempt != null) numbers.close(attempt.number);
        attempt = null;
    }
}
