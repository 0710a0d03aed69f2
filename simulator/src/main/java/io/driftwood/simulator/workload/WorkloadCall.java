package io.driftwood.simulator.workload;

import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One call of the public client, and what to do with its outcome. It may never have one, if its program ends first. */
final class WorkloadCall<T extends @Nullable Object> {
    static final String PATH_READ = "read";

    final String what;
    final List<Ref> arguments;
    final Function<Scope, CompletableFuture<T>> start;
    Consumer<T> done = _ -> {};
    Consumer<DriftwoodException> refused = _ -> {};
    long startNs;
    boolean overdue;

    /** The shells that it writes to, which may turn out to be immutable (I1). */
    final Set<Long> written = new TreeSet<>();

    /** For a transaction: its attempts, what they have read, and the stamps of their new objects. */
    int attempts;

    final Set<Long> read = new TreeSet<>();
    final Set<Long> stamps = new TreeSet<>();

    /** It expects a type that the object does not have. */
    boolean isDoomed;

    /** @param arguments the handles that it names, which are held until it is resolved (T1) */
    WorkloadCall(String what, Function<Scope, CompletableFuture<T>> start, @Nullable Ref... arguments) {
        this.what = what;
        this.start = start;
        this.arguments = Arrays.stream(arguments).filter(Objects::nonNull).toList();
    }

    /** A transaction that reads nothing, and is tried once. */
    static WorkloadCall<Boolean> blind(String what, Consumer<Transaction> writes, Ref... arguments) {
        return new WorkloadCall<>(
                what,
                scope -> scope.async().transactOnce(tx -> {
                    writes.accept(tx);
                    return CompletableFuture.completedFuture(true);
                }),
                arguments);
    }

    WorkloadCall<T> writing(Ref shell) {
        written.add(shell.id());
        return this;
    }

    /** Handles in the result last only until the task returns, unless the program keeps them. */
    WorkloadCall<T> whenDone(Consumer<T> task) {
        done = task;
        return this;
    }

    /** The task runs if the call is said to have had no effect. */
    WorkloadCall<T> whenRefused(Consumer<DriftwoodException> task) {
        refused = task;
        return this;
    }

    @Override
    public String toString() {
        return what + arguments.stream().map(ref -> " " + ref).collect(Collectors.joining());
    }
}
