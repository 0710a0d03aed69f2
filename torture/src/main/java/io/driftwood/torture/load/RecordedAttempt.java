package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Footprint;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One run of a transaction's body, which is a line of the ledger's record. It puts a version that is never repeated in
 * each object that it writes, having read the one before. So the record shows the order of every object's writes.
 */
final class RecordedAttempt {
    /** The long field of each of the ledger's objects that holds its version. */
    static final int VERSION = 0;

    final Transaction tx;
    private final long version = RecordingSession.freshValue();
    private final Map<String, Long> reads = new HashMap<>();
    private final Set<String> writes = new HashSet<>();
    private String channel = "";

    private RecordedAttempt(Transaction tx) {
        this.tx = tx;
    }

    /** Runs a transaction that writes. */
    static <T> T commit(
            RecordingSession session, Scope scope, String op, Class<T> type, Function<RecordedAttempt, T> body) {
        Entry call = session.begin(LoadNames.TRANSACTION, op, "");
        return commit(session, call, type, series -> scope.transact(tx -> series.run(tx, body)));
    }

    /** The same, for a body that uses collections. */
    static void commit(
            RecordingSession session,
            TypedScope scope,
            String load,
            String op,
            BiConsumer<TypedTransaction, RecordedAttempt> body) {
        commit(
                session,
                session.begin(load, op, ""),
                RecordedAttempt.class,
                series -> scope.transact(tx -> series.run(tx.raw(), attempt -> {
                    body.accept(tx, attempt);
                    return attempt;
                })));
    }

    private static <T> T commit(RecordingSession session, Entry call, Class<T> type, Function<Series, T> transact) {
        Series series = new Series(session);
        try {
            T result = session.call(call, type, () -> transact.apply(series), _ -> 0)
                    .orElseThrow();
            series.end(CallOutcome.DONE);
            return result;
        } catch (RecordingSession.Failed failed) {
            series.end(failed.outcome);
            throw failed;
        }
    }

    /** Runs one that also writes to an immutable object, and so must change nothing. */
    static void reject(RecordingSession session, Scope scope, Entry call, Consumer<RecordedAttempt> body) {
        Series series = new Series(session);
        try {
            session.reject(
                    call,
                    () -> scope.transact(tx -> series.run(tx, attempt -> {
                        body.accept(attempt);
                        return attempt;
                    })));
            series.end(CallOutcome.REFUSED);
        } catch (RecordingSession.Failed failed) {
            series.end(failed.outcome);
            throw failed;
        }
    }

    /** Runs one that only reads. Its line has the body's result beside what that must be. */
    static void observe(
            RecordingSession session, Scope scope, String op, long expect, Function<RecordedAttempt, Long> body) {
        record Seen(Footprint footprint, long result) {}
        long startUs = session.recorder().clock().nowUs();
        Function<Transaction, Seen> observing = tx -> {
            RecordedAttempt attempt = new RecordedAttempt(tx);
            long result = body.apply(attempt);
            return new Seen(attempt.footprint(), result);
        };
        Entry call = session.begin(LoadNames.TRANSACTION, op, "");
        Seen seen = session.call(call, Seen.class, () -> scope.transact(observing), Seen::result)
                .orElseThrow();
        session.begin(LoadNames.LEDGER, "read", seen.footprint().format())
                .since(startUs)
                .expect(expect)
                .done(seen.result());
    }

    /** Writes down what something that only read has just seen, unless that is nothing. */
    static void saw(RecordingSession session, Footprint seen, long startUs) {
        if (seen.reads().isEmpty()) return;
        session.begin(LoadNames.LEDGER, "read", seen.format()).since(startUs).done(0);
    }

    /** For something that keeps its version in its own way. Returns the one to give it. */
    long replace(String object, long oldVersion) {
        reads.put(object, oldVersion);
        writes.add(object);
        return version;
    }

    View read(Ref object) {
        return read(List.of(object)).getFirst();
    }

    /** The reads overlap. */
    List<View> read(List<Ref> objects) {
        List<View> views = new ArrayList<>();
        objects.stream()
                .map(object -> tx.readAsync(object, ReadPath.NONE))
                .toList()
                .forEach(read -> views.add(tx.await(read)));
        views.forEach(view -> reads.putIfAbsent(view.ref().toString(), view.getLong(VERSION)));
        return views;
    }

    /** Gives the object this attempt's version, and returns it for other changes. */
    Ref write(View read) {
        writes.add(read.ref().toString());
        tx.setLong(read.ref(), VERSION, version);
        return read.ref();
    }

    /** The message is the attempt's version. */
    void send(Ref to) {
        channel = to.toString();
        tx.send(to, Draft.of().longs(version));
    }

    private Footprint footprint() {
        return new Footprint(reads, writes, channel);
    }

    /** The attempts of one call. Each is announced before its commit is sent, and all but the last were refused. */
    private static final class Series {
        private final RecordingSession session;
        private @Nullable Entry committing;

        Series(RecordingSession session) {
            this.session = session;
        }

        <T> T run(Transaction tx, Function<RecordedAttempt, T> body) {
            end(CallOutcome.REFUSED);
            RecordedAttempt attempt = new RecordedAttempt(tx);
            T result = body.apply(attempt);
            committing = session.begin(
                            LoadNames.LEDGER, "write", attempt.footprint().format())
                    .value(attempt.version)
                    .announce();
            return result;
        }

        void end(CallOutcome outcome) {
            if (committing != null) committing.end(outcome, 0);
            committing = null;
        }
    }
}
