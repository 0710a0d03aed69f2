package io.driftwood.gateway;

import io.driftwood.admin.json.Json;
import io.driftwood.admin.json.ValueReader;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.HeapTypes.Declared;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.gateway.HandleTable.Held;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where a call is made: in a scope, in an attempt at a transaction, or in an attempt's peek. The handles that it gives go in the table. */
record Work(Numbering numbers, HandleTable table, Context context) {
    static Work of(RpcCall call) {
        HandleTable table = call.numbered("in", HandleTable.class, "the scope or the attempt");
        Work work = new Work(call.numbers(), table, table.context);
        return call.is("peek") ? new Work(call.numbers(), table, work.tx().peek()) : work;
    }

    TypedScope scope() {
        if (context instanceof TypedScope scope) return scope;
        throw new BadArgumentException("this call is for a scope, and not for a transaction");
    }

    TypedTransaction tx() {
        if (context instanceof TypedTransaction tx) return tx;
        throw new BadArgumentException("this call is only for a transaction");
    }

    /** In a scope it is a transaction of its own. */
    void transact(Consumer<Transaction> body) {
        if (context instanceof TypedTransaction tx) body.accept(tx.raw());
        else scope().update(tx -> body.accept(tx.raw()));
    }

    CompletableFuture<View> readAsync(Ref object, ReadPath path) {
        return context instanceof TypedTransaction tx
                ? tx.raw().readAsync(object, path)
                : scope().raw().async().read(object, path);
    }

    <T> T await(CompletableFuture<T> read) {
        return context instanceof TypedTransaction tx
                ? tx.raw().await(read)
                : table.heap.schema().heap().awaitStep(read, false);
    }

    View read(Ref object, ReadPath path) {
        return context instanceof TypedTransaction tx
                ? tx.raw().read(object, path)
                : scope().raw().read(object, path);
    }

    Held held(@Nullable Object json) {
        return HandleTable.find(numbers, json);
    }

    @Nullable
    Ref refOrNull(@Nullable Object json) {
        return json == null ? null : held(json).ref;
    }

    /** Null unless its declaration leaves no choice, or it has been read. */
    @Nullable
    Declared knownRecordOf(Held handle) {
        HeapTypes types = table.heap.types().current();
        Declared seen = handle.record;
        if (seen != null) return types.numbered(seen.number());
        Declared only = types.recordsFor(handle.target).size() == 1 ? types.named(handle.target) : null;
        return only == null || only.hasOtherNumbers() ? null : only;
    }

    /** A type never changes, so a transaction need not depend on the read that finds it. */
    Declared recordOf(Held handle) {
        Declared record = knownRecordOf(handle);
        if (record != null) return record;
        View object = context instanceof TypedTransaction tx && !handle.ref.isPending()
                ? tx.raw().peek().read(handle.ref)
                : read(handle.ref, ReadPath.NONE);
        record = table.heap.types().of(object);
        handle.record = record;
        return record;
    }

    ValueReader reader() {
        return reader(this::pointingTo);
    }

    ValueReader reader(ValueReader.Handles handles) {
        return new ValueReader(table.heap.types(), table.heap.isWidened(), true, handles);
    }

    /** Java's compiler checks this for its programs, whose reads would fail on a handle of another type. */
    Ref pointingTo(@Nullable Object json, String target) {
        return pointingTo(held(json), target);
    }

    Ref pointingTo(Held handle, String target) {
        if (target.equals(HeapType.ANY) || target.equals(handle.target)) return handle.ref;
        String found = recordOf(handle).name();
        if (table.heap.types().current().recordsFor(target).contains(found)
                || table.heap.types().readAgain().recordsFor(target).contains(found)) return handle.ref;
        throw new BadArgumentException("expected a handle of a " + target + ", but found one of a " + found);
    }

    ValueWriter writer() {
        return writer((handle, target, out) -> table.write(handle, target, null, out));
    }

    ValueWriter writer(ValueWriter.Handles handles) {
        return new ValueWriter(table.heap.types(), true, handles, this::read);
    }

    /** @param result a {@link Ref}, a {@link Handle} or null */
    Json.Writing handle(@Nullable Object result, String target, @Nullable Declared record) {
        Ref ref = result instanceof Handle<?> typed ? typed.ref() : (Ref) result;
        return ref == null ? RpcCall.plain(null) : out -> table.write(ref, target, record, out);
    }
}
