package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Deferred;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Lookalikes;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.StoredRecord;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Utf8;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * For a function's index that does not hold its writers to the keys that a program with floats would give. A writer whose keys would
 * be others there says so in the header, and such a program then refuses to search. A mark is a component's name. After an asterisk, it
 * bars only a program that has a float there and has widened another.
 *
 * <p>A name after a plus says that a writer could not try every mixture with that component. A program that has such a mixture then adds it
 * to the header, after an equals sign. Writers try it from then on, and the program itself checks what they wrote before.
 *
 * <p>The marks of {@link Lookalikes} are kept with these.
 *
 * @param field of the header
 */
record RoundingMarks(Driftwood heap, Ref header, int field, IndexKeys<?> keys) {
    private static final String IN_USE = "=";
    private static final String AND = "&";

    private record Line(long header, int field) {}

    /** The marks that an attempt has written. A read of the header shows only those from before it began. */
    private record Written(Map<Line, Set<String>> marks) implements Deferred {
        @Override
        public CompletableFuture<?> flush() {
            return Pace.DONE;
        }
    }

    /** For a build that meets such a value. */
    void markNow(Schema schema, Set<String> marks) {
        try (TypedScope scope = schema.scope()) {
            scope.update(tx -> heap.await(mark(tx, marks)));
        }
    }

    /** For a transaction that gives an entry the value. It validates the mixtures that it has tried. */
    CompletableFuture<Void> markFor(Pace pace, TypedTransaction tx, @Nullable StoredRecord value, byte[] inMap) {
        if (!keys.needsMixturesInUse(value)) return mark(tx, keys.marksFor(value, inMap, List.of()));
        return pace.after(tx.raw().getBytesAsync(tx.raw().keep(header), field))
                .thenCompose(line -> mark(tx, keys.marksFor(value, inMap, mixturesAmong(marksIn(line)))));
    }

    private static Set<String> marksIn(byte[] line) {
        return IndexDeclaration.parse(Utf8.decode(line)).unrounded();
    }

    private static List<Set<String>> mixturesAmong(Set<String> marks) {
        return marks.stream()
                .filter(mark -> mark.startsWith(IN_USE))
                .map(mark -> Set.of(mark.substring(IN_USE.length()).split(AND, -1)))
                .toList();
    }

    private CompletableFuture<Void> mark(TypedTransaction tx, Set<String> marks) {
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
        return tx.readAsync(tx.keep(header), ReadPath.NONE).thenAccept(view -> {
            synchronized (tx.monitor()) {
                Written written = tx.deferred(null, Written.class, () -> new Written(new HashMap<>()));
                Set<String> all =
                        written.marks.computeIfAbsent(new Line(view.ref().id(), field), line -> new HashSet<>());
                all.addAll(marks);
                tx.setBytes(
                        view.ref(),
                        field,
                        IndexDeclaration.in(view, field).withUnrounded(all).toBytes());
            }
        });
    }

    /** The check of the entries when the map is opened. Keys that differ only by rounding stop no more than searches. */
    void checkAtOpen(TypedScope scope, IndexCheck entries, CheckProgress progress, boolean isReady) {
        try {
            entries.atOpen(progress, isReady);
        } catch (DeclarationException mismatch) {
            // Only now, since the entry and its mark may have come during the check.
            keys.marked.addAll(marksIn(scope.raw().getBytes(header, field)));
            if (!keys.isBarred()) throw mismatch;
            entries.atOpen(progress, isReady);
        }
        if (isReady) prepare(scope, entries);
    }

    /** When the map is opened, so that no search has to wait for a check that could have been made then. */
    private void prepare(TypedScope scope, IndexCheck entries) {
        try {
            if (!keys.ownMixture.isEmpty()) check(scope, entries);
        } catch (WrongTypeException | OutcomeUnknownException leftToASearch) {
            // The map's other calls work all the same.
        }
    }

    /** Throws if a search by this program could miss an entry. */
    void check(Context caller, IndexCheck entries) {
        if (keys.barringMarks.isEmpty() && !keys.mayHaveLookalikes()) return;
        byte[] line = caller instanceof TypedTransaction tx
                ? tx.raw().getBytes(tx.raw().keep(header), field)
                : ((TypedScope) caller).raw().getBytes(header, field);
        Set<String> marks = marksIn(line);
        keys.checkNotBarredBy(marks);
        if (Collections.disjoint(IndexKeys.ofUntried(keys.ownMixture), marks)) return;
        if (keys.checkOfOwnMixture.isDone()) return;
        String own = IN_USE + String.join(AND, keys.ownMixture);
        if (!marks.contains(own)) announce(entries.map().schema, caller, own);
        try {
            entries.toTheEnd(keys.checkOfOwnMixture);
        } catch (DeclarationException isMissing) {
            throw keys.dependOnRounding("some values");
        }
    }

    /** Not in the caller's transaction, since the check may begin only once this has been committed. */
    private void announce(Schema schema, Context caller, String mixture) {
        try (TypedScope scope = schema.in(Parts.scopeFor(heap, caller))) {
            scope.update(tx -> heap.await(mark(tx, Set.of(mixture))));
        } catch (BadArgumentException isABackup) {
            // That is how an open backup refuses every write, so it has no writers to tell.
        }
    }
}
