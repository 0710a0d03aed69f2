package io.driftwood.client.typed;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One write to one field of a record, in one request. */
final class FieldWrite implements Slot.Sink {
    private final Batch batch;
    private final Ref object;
    private final Field<?, ?> field;
    private final Slot slot;

    /**
     * A handle's type is only its holder's claim, so the shard checks it. An object that is older than the field gains it,
     * and no later one, so that a field that is there needs no room.
     */
    FieldWrite(Schema schema, Batch batch, Handle<?> handle, int type, Field<?, ?> field) {
        field.checkMutable();
        this.batch = batch;
        this.object = handle.ref();
        this.field = field;
        this.slot = schema.slotOf(field);
        batch.expectType(object, type);
        if (schema.wasAddedLater(field))
            batch.grow(object, slot.refField() + 1, slot.longField() + 1, slot.bytesField() + 1);
    }

    void set(@Nullable Object value) {
        slot.store(value, this);
        batch.commit();
    }

    @Override
    public void setRef(int number, @Nullable Ref value) {
        batch.setRef(object, number, value);
    }

    @Override
    public void setList(int number, Draft list) {
        batch.setRef(object, number, batch.allocate(list));
    }

    @Override
    public void setLong(int number, long value) {
        batch.setLong(object, number, value);
    }

    @Override
    public void setBytes(int number, byte[] value) {
        batch.setBytes(object, number, value);
    }

    Result<Boolean> compareAndSet(@Nullable Object expected, @Nullable Object value) {
        if (!slot.isComparable())
            throw new DeclarationException(
                    field + " is a " + slot.member().type().declaration() + ", which only a transaction can compare");
        return switch (slot.kind()) {
            case REFERENCE -> batch.compareAndSetRef(object, slot.refField(), Slot.toRef(expected), Slot.toRef(value));
            case NUMBER -> batch.compareAndSetLong(object, slot.longField(), slot.toLong(expected), slot.toLong(value));
            default -> batch.compareAndSetBytes(object, slot.bytesField(), slot.toBytes(expected), slot.toBytes(value));
        };
    }

    Result<Long> getAndAdd(long delta) {
        field.checkAddable();
        return batch.getAndAdd(object, slot.longField(), delta);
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
        var unused = batch.commitAsync()
                .handle((done, failure) -> {
                    if (failure == null) return outcome.complete(result.get());
                    return outcome.completeExceptionally(
                            failure instanceof OutcomeUnknownException unknown
                                    ? unknown.map(late -> result.get())
                                    : failure);
                })
                .exceptionally(outcome::completeExceptionally);
        return outcome;
    }
}
