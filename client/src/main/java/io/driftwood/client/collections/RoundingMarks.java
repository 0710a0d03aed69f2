package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Utf8;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * For a function's index that does not hold its writers to the keys that a program with floats would give. A writer whose keys would
 * be others there says so in the header, and such a program then refuses to search. A mark is a component's name. After an asterisk, it
 * bars only a program that has a float there and has widened another.
 *
 * @param field of the header
 */
record RoundingMarks(Driftwood heap, Ref header, int field, IndexKeys<?> keys) {
    /** For a build that meets such a value. */
    void markNow(Schema schema, Set<String> marks) {
        try (TypedScope scope = schema.scope()) {
            scope.update(tx -> heap.await(mark(tx, marks)));
        }
    }

    /** For a transaction that gives a value such keys. */
    CompletableFuture<Void> mark(TypedTransaction tx, Set<String> marks) {
        if (marks.isEmpty()) return Pace.DONE;
        Scope scope = Parts.scopeFor(heap, tx);
        // Not in the transaction, which would see its own mark, and may never commit.
        return Pace.DONE
                .thenCompose(now -> scope.async().read(header))
                .thenApply(view -> needsMark(view, marks))
                .whenComplete((done, failure) -> scope.close())
                .thenCompose(isNeeded -> {
                    if (isNeeded) return write(tx.raw(), marks);
                    keys.marked.addAll(marks);
                    return Pace.DONE;
                });
    }

    /** One that an earlier release left unfinished is never searched, and its declaration must go on saying so. */
    private boolean needsMark(View view, Set<String> marks) {
        IndexDeclaration now = IndexDeclaration.in(view, field);
        if (now.isOfEarlierRelease() && (view.getLong(Indexes.READY) & (1L << (field - 1))) == 0) return false;
        return !now.unrounded().containsAll(marks);
    }

    private CompletableFuture<Void> write(Transaction tx, Set<String> marks) {
        return tx.readAsync(tx.keep(header), ReadPath.NONE)
                .thenAccept(view -> tx.setBytes(
                        view.ref(),
                        field,
                        IndexDeclaration.in(view, field).withUnrounded(marks).toBytes()));
    }

    /** Throws if a search by this program could miss an entry. */
    void check(Context caller) {
        if (keys.barringMarks.isEmpty()) return;
        byte[] line = caller instanceof TypedTransaction tx
                ? tx.raw().getBytes(tx.raw().keep(header), field)
                : ((TypedScope) caller).raw().getBytes(header, field);
        if (!Collections.disjoint(
                keys.barringMarks, IndexDeclaration.parse(Utf8.decode(line)).unrounded()))
            throw keys.dependOnRounding("some values");
    }
}
