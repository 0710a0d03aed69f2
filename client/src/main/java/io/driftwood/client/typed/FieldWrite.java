package io.driftwood.client.typed;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import io.driftwood.client.typed.Kind.Row;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One write to one field of a record, in one request. */
final class FieldWrite {
    private final Batch batch;
    private final Ref object;
    private final Field<?, ?> field;
    private final int slot;

    /**
     * A handle's type is only its holder's claim, so the shard checks it. An object that is older than the field gains it,
     * and no later one, so that a field that is there needs no room.
     */
    FieldWrite(Schema schema, Batch batch, Handle<?> handle, Field<?, ?> field) {
        field.checkMutable();
        this.batch = batch;
        this.object = handle.ref();
        this.field = field;
        this.slot = field.slot.number();
        batch.expectType(object, schema.number(field.layout));
        if (schema.wasAddedLater(field))
            batch.grow(object, field.lengthFor(Row.REFS), field.lengthFor(Row.LONGS), field.lengthFor(Row.BYTES));
    }

    void set(@Nullable Object value) {
        switch (field.slot.kind().row) {
            case REFS -> batch.setRef(object, slot, field.isList() ? allocateList(value) : Kind.toRef(value));
            case LONGS -> batch.setLong(object, slot, Kind.toLong(value));
            case BYTES -> batch.setBytes(object, slot, Kind.toBytes(value));
        }
        batch.commit();
    }

    private @Nullable Ref allocateList(@Nullable Object value) {
        Draft list = Lists.encode(value);
        return list == null ? null : batch.allocate(list);
    }

    Result<Boolean> compareAndSet(@Nullable Object expected, @Nullable Object value) {
        if (field.isList()) throw new DeclarationException(field + " is a list, which only a transaction can compare");
        return switch (field.slot.kind().row) {
            case REFS -> batch.compareAndSetRef(object, slot, Kind.toRef(expected), Kind.toRef(value));
            case LONGS -> batch.compareAndSetLong(object, slot, Kind.toLong(expected), Kind.toLong(value));
            case BYTES -> batch.compareAndSetBytes(object, slot, Kind.toBytes(expected), Kind.toBytes(value));
        };
    }

    Result<Long> getAndAdd(long delta) {
        return batch.getAndAdd(object, slot, delta);
    }

    <R> R commit(Result<R> result) {
        try {
            batch.commit();
            return result.get();
        } catch (OutcomeUnknownException e) {
            throw e.map(done -> result.get());
        }
    }

    <R> CompletableFuture<R> commitAsync(Result<R> result) {
        CompletableFuture<R> outcome = new CompletableFuture<>();
        var unused = batch.commitAsync().handle((done, failure) -> {
            if (failure == null) return outcome.complete(result.get());
            return outcome.completeExceptionally(
                    failure instanceof OutcomeUnknownException unknown ? unknown.map(late -> result.get()) : failure);
        });
        return outcome;
    }
}
