package io.driftwood.client.typed;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import io.driftwood.client.typed.Kind.Row;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A {@link Batch} over records: operations on one shard that happen in order, wholly or not at all. */
public final class TypedBatch {
    private final Schema schema;
    private final Batch batch;

    /** The last check of a type, which a run of operations on one object need not repeat. */
    private @Nullable Ref checked;

    private @Nullable RecordLayout checkedLayout;

    TypedBatch(Schema schema, Batch batch) {
        this.schema = schema;
        this.batch = batch;
    }

    /** The same batch, for untyped operations. */
    public Batch raw() {
        return batch;
    }

    /** A handle on an object that this batch will {@link #allocate} later, so that earlier ones can point to it. */
    public <T extends Record> Handle<T> declare(Class<T> type) {
        return Handle.of(type, batch.declare());
    }

    public <T extends Record> TypedBatch allocate(Handle<T> declared, T value) {
        batch.allocate(declared.ref(), schema.encode(value));
        return this;
    }

    public <T extends Record> Handle<T> allocate(Class<T> type, T value) {
        return Handle.of(type, batch.allocate(schema.encode(value)));
    }

    /** Gives a {@link io.driftwood.client.Scope#reserve reserved} object its fields. */
    public <T extends Record> TypedBatch fill(Handle<T> blank, T value) {
        batch.fill(blank.ref(), schema.encode(value));
        return this;
    }

    public <T, V> TypedBatch set(Handle<T> object, Field<T, V> field, @Nullable V value) {
        field.checkMutable();
        Ref ref = having(object, field);
        int slot = field.slot.number();
        switch (field.slot.kind().row) {
            case REFS -> batch.setRef(ref, slot, field.isList() ? allocateList(value) : Kind.toRef(value));
            case LONGS -> batch.setLong(ref, slot, Kind.toLong(value));
            case BYTES -> batch.setBytes(ref, slot, Kind.toBytes(value));
        }
        return this;
    }

    private @Nullable Ref allocateList(@Nullable Object value) {
        Draft list = Lists.encode(value);
        return list == null ? null : batch.allocate(list);
    }

    private static void checkComparable(Field<?, ?> field) {
        if (field.isList()) throw new DeclarationException(field + " is a list, which only a transaction can compare");
    }

    /** The batch goes on whether or not it matched. To stop it, use {@link #expect}. */
    public <T, V> Result<Boolean> compareAndSet(
            Handle<T> object, Field<T, V> field, @Nullable V expected, @Nullable V value) {
        field.checkMutable();
        checkComparable(field);
        Ref ref = having(object, field);
        int slot = field.slot.number();
        return switch (field.slot.kind().row) {
            case REFS -> batch.compareAndSetRef(ref, slot, Kind.toRef(expected), Kind.toRef(value));
            case LONGS -> batch.compareAndSetLong(ref, slot, Kind.toLong(expected), Kind.toLong(value));
            case BYTES -> batch.compareAndSetBytes(ref, slot, Kind.toBytes(expected), Kind.toBytes(value));
        };
    }

    /** Unless a reference or a number has this value, the batch does nothing and fails with a conflict. */
    public <T, V> TypedBatch expect(Handle<T> object, Field<T, V> field, @Nullable V value) {
        checkComparable(field);
        int slot = field.slot.number();
        switch (field.slot.kind().row) {
            case REFS -> batch.expectRef(having(object, field), slot, Kind.toRef(value));
            case LONGS -> batch.expectLong(having(object, field), slot, Kind.toLong(value));
            case BYTES -> throw new DeclarationException(field + " is text or bytes, which a batch cannot expect");
        }
        return this;
    }

    public <T> Result<Long> getAndAdd(Handle<T> object, Field<T, Long> field, long delta) {
        field.checkMutable();
        return batch.getAndAdd(having(object, field), field.slot.number(), delta);
    }

    /**
     * Every use of a field comes through here. A handle's type is only its holder's claim, so the shard checks it. An
     * object that is older than the field gains it, and no later one, so that a field that is there needs no room.
     */
    private Ref having(Handle<?> object, Field<?, ?> field) {
        Ref ref = object.ref();
        if (field.layout != checkedLayout || !Objects.equals(ref, checked))
            batch.expectType(ref, schema.number(field.layout));
        checked = ref;
        checkedLayout = field.layout;
        if (schema.wasAddedLater(field))
            batch.grow(ref, field.lengthFor(Row.REFS), field.lengthFor(Row.LONGS), field.lengthFor(Row.BYTES));
        return ref;
    }

    public void commit() {
        batch.commit();
    }

    public CompletableFuture<Void> commitAsync() {
        return batch.commitAsync();
    }

    /** Sends some batches at once. Each is atomic by itself: if one fails, others may be done. An unknown outcome is that of them all. */
    public static CompletableFuture<Void> commitAll(List<TypedBatch> batches) {
        if (batches.size() == 1) return batches.get(0).commitAsync();
        CompletableFuture<?>[] commits = new CompletableFuture<?>[batches.size()];
        for (int i = 0; i < commits.length; i++) commits[i] = batches.get(i).commitAsync();
        return CompletableFuture.allOf(commits).exceptionallyCompose(failure -> failed(commits, failure));
    }

    /** Every commit has ended. While any is in doubt, so is the whole. */
    private static CompletableFuture<Void> failed(CompletableFuture<?>[] commits, Throwable failure) {
        CompletableFuture<?>[] outcomes = commits.clone();
        String doubt = null;
        for (int i = 0; i < commits.length; i++) {
            if (commits[i].handle((value, thrown) -> thrown).join() instanceof OutcomeUnknownException unknown) {
                outcomes[i] = unknown.outcome();
                doubt = unknown.getMessage();
            }
        }
        return CompletableFuture.failedFuture(
                doubt == null ? failure : new OutcomeUnknownException(doubt, CompletableFuture.allOf(outcomes)));
    }
}
