import static java.util.Objects.requireNonNull;

import io.driftwood.client.ExpectationException;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;

/** One script as a call: a transaction with all its attempts, or a plain read. */
@NullMarked
final class ScriptCall {
    private static final class Thrown extends RuntimeException {}

    private final HeapBoard heap;
    private final Stored.Top top;
    private final long seed;
    private final long id = Call.newId();
    private final long start = Call.now();

    /** These two are of the last attempt. */
    private volatile List<String> answers = List.of();

    private volatile List<Long> peeked = List.of();

    ScriptCall(HeapBoard heap, Stored.Top top, long seed) {
        this.heap = heap;
        this.top = top;
        this.seed = seed;
    }

    void make(TypedScope scope, Consumer<ModelLine> record) {
        Script.Kind kind = Script.kindOf(seed);
        Call call = new Call("model", kind.name().toLowerCase(Locale.ROOT))
                .with("seed", seed)
                .with("tx", 1);
        if (kind == Script.Kind.WRITES) {
            record.accept(line(ModelLine.Outcome.IN_DOUBT));
            call.writing();
        }
        // The size of a list may take a request for each new page.
        if (kind == Script.Kind.PLAIN_READ && heap.board.parts().contains(Board.Part.LIST)) call.with("many", true);
        var failure = new AtomicReference<>(ModelLine.Outcome.DONE);
        try {
            call.run(() -> {
                failure.set(outcomeOf(scope));
                return id;
            });
            record.accept(line(requireNonNull(failure.get())));
        } catch (Call.Failed failed) {
            record.accept(line(failed.isInDoubt ? ModelLine.Outcome.IN_DOUBT : ModelLine.Outcome.REFUSED));
            throw failed;
        }
    }

    private ModelLine.Outcome outcomeOf(TypedScope scope) {
        try {
            if (Script.kindOf(seed) == Script.Kind.PLAIN_READ) run(scope);
            else if (Program.dice(15) == 0) scope.transactOnce(this::attempt);
            else scope.transact(this::attempt);
            return ModelLine.Outcome.DONE;
        } catch (Thrown _) {
            return ModelLine.Outcome.THROWN;
        } catch (OutOfBoundsException _) {
            return ModelLine.Outcome.OUT_OF_BOUNDS;
        } catch (ExpectationException _) {
            return ModelLine.Outcome.NOT_AS_EXPECTED;
        }
    }

    /** A writer adds itself to the log, which is therefore the serial order. */
    List<String> attempt(TypedTransaction tx) {
        boolean writes = Script.kindOf(seed) == Script.Kind.WRITES;
        boolean chains = writes && heap.board.isChained();
        // Half of them read the chain's head first, and so have the longest time to conflict.
        if (chains && (seed & 8) == 0) tx.get(top.head(), Stored.Head.LAST);
        Script script = run(tx);
        Handle<Stored.Commit> before = chains ? tx.get(top.head(), Stored.Head.LAST) : null;
        var commit = new Stored.Commit(id, seed, script.hash(), peeked, before);
        if (chains) tx.set(top.head(), Stored.Head.LAST, tx.create(commit));
        else if (writes) heap.log.append(tx, commit);
        return script.answers;
    }

    private Script run(Context context) {
        Script script = new Script(heap.board, seed);
        OnHeap side = new OnHeap(context, heap, top);
        answers = script.answers;
        peeked = side.peeked;
        if (!script.run(side)) throw new Thrown();
        return script;
    }

    private ModelLine line(ModelLine.Outcome outcome) {
        return new ModelLine(id, heap.board.number(), seed, outcome, start, Call.now(), peeked, answers);
    }
}
