package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Expectations;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * For tools: what {@link TypedTransaction} does with a {@link Field}, for one component of a record that has no class. It takes values as a
 * {@link PlainRecord} does, and gives plain ones.
 */
public record PlainField(HeapTypes types, HeapTypes.Declared record, int position) {
    public HeapType type() {
        return record.types().get(position);
    }

    private Component place() {
        return record.components().get(position);
    }

    private boolean wasAddedLater() {
        return position >= record.original();
    }

    /** Whether a write may leave out a part of it, and so needs the old value. */
    boolean isMerged() {
        return type().holdsRecords();
    }

    /** Only this field has to stay as it is. */
    public @Nullable Object get(Transaction tx, Ref object) {
        return tx.await(getAsync(tx, object)).get(0);
    }

    private CompletableFuture<List<?>> getAsync(Transaction tx, Ref object) {
        Component place = place();
        CompletableFuture<View> found = record.isImmutable()
                ? tx.readAsync(object, Lists.ALONE)
                : tx.readFieldsAsync(object, record.number(), place.refField(), place.longField(), place.bytesField());
        return found.thenCompose(view -> {
            if (view.type() != record.number())
                throw new WrongTypeException("expected a " + record.name() + ", but found " + view);
            return StoredFields.of(view).asPlain(List.of(place), tx::readAsync);
        });
    }

    /** Checks a value, and gives what sets it. */
    public Runnable setting(Transaction tx, Ref object, @Nullable Object value) {
        checkMutable("be set");
        List<Replacement> found = new ArrayList<>();
        Object plain = over(flatten(value, false), value != null && isMerged() ? get(tx, object) : null, found);
        Runnable exchange = Exchanges.adding(tx, found);
        Component place = place();
        Draft trial = Draft.of(0, place.refField() + 1, place.longField() + 1, place.bytesField() + 1);
        store(plain, new RecordLayout.DraftSink(trial));
        var unused = trial.sizeBytes();
        return () -> {
            beginWrite(tx, object);
            store(plain, new Rewrites.Writes(tx, object));
            exchange.run();
        };
    }

    /** For a whole number that is no object. */
    public void add(Transaction tx, Ref object, long delta, long least, long most) {
        checkMutable("be added to");
        beginWrite(tx, object);
        tx.add(object, place().longField(), delta, least, most);
    }

    private void beginWrite(Transaction tx, Ref object) {
        tx.expectType(object, record.number());
        Component place = place();
        if (wasAddedLater()) tx.grow(object, place.refField() + 1, place.longField() + 1, place.bytesField() + 1);
    }

    /** What the value leaves out may be anything. */
    public void expect(Transaction tx, Ref object, @Nullable Object value) {
        checkMutable("be expected. Expect the field or the map's key that points to the object");
        Expectations expected = tx.expectations();
        Component place = place();
        Kind kind = Kind.of(place.type());
        if (wasAddedLater()
                || kind == Kind.VALUE
                || kind.takesList()
                || type().name().equals("float")) {
            Object given = flatten(value, false);
            // With no note of its width, a number may be stored as it was given, or as a program would have rounded it.
            Object rounded = flatten(value, true);
            expected.ofReading(
                    object,
                    this,
                    (probe, kept) -> getAsync(probe, kept)
                            .thenApply(found -> matches(found.get(0), given) || matches(found.get(0), rounded)));
            return;
        }
        expected.trustToBeMutable(object);
        tx.expectType(object, record.number());
        switch (kind) {
            case REFERENCE -> expected.ofRef(object, this, place.refField(), (Ref) value);
            case NUMBER -> expected.ofLong(object, this, place.longField(), bitsOf(value));
            default -> expected.ofBytes(object, this, place.bytesField(), bytesOf(value));
        }
    }

    private void checkMutable(String what) {
        if (record.isImmutable())
            throw new BadArgumentException(this + " is of an immutable record, and cannot " + what);
    }

    private boolean matches(@Nullable Object stored, @Nullable Object expected) {
        return types.structures
                .of(type())
                .matches(stored == null ? type().absent() : stored, expected, Structure.Sight.KNOWN);
    }

    /**
     * A given value in its stored form, or a {@link Partial} if that depends on the value that it replaces.
     *
     * @param rounds whether to take every number for as narrow as it was first declared, where the heap does not know better
     */
    @Nullable
    Object flatten(@Nullable Object given, boolean rounds) {
        return flatten(type(), given, rounds);
    }

    private @Nullable Object flatten(HeapType type, @Nullable Object given, boolean rounds) {
        if (given == null || given instanceof Partial) return given;
        if (type.form() == HeapType.Form.OPTIONAL) return flatten(type.elementAt(0), given, rounds);
        if (given instanceof PlainRecord nested) return nested.nestedIn(type, rounds);
        if (!type.isCollection()) return rounds && type.width() != HeapType.Width.EXACT ? type.rounded(given) : given;
        List<@Nullable Object> parts = new ArrayList<>();
        for (Object each : (List<?>) given) parts.add(flatten(type.elementAt(parts.size()), each, rounds));
        if (Partial.isAmong(parts)) return Partial.ofCollection(parts, whole -> distinct(type, whole));
        return rounds ? parts : distinct(type, parts);
    }

    private List<?> distinct(HeapType type, List<?> plain) {
        List<?> distinct = types.withoutRepeats(type, plain);
        if (distinct == plain || type.form() == HeapType.Form.SET) return distinct;
        throw new BadArgumentException(this + " is given a Map that has one key twice");
    }

    /** @param given it has been {@link #flatten flattened} */
    @Nullable
    Object over(@Nullable Object given, @Nullable Object old, List<Replacement> found) {
        try {
            return types.structures.of(type()).merge(old, given, found);
        } catch (WrongTypeException e) {
            throw new WrongTypeException(this + " cannot be written: " + e.getMessage());
        }
    }

    void store(@Nullable Object plain, Slot.Sink sink) {
        Component place = place();
        List<Ref> refs = new ArrayList<>();
        // An empty collection is stored as an older object has it, as a Slot does.
        Object encoded = type().isCollection() && List.of().equals(plain) ? null : plain;
        switch (Kind.of(place.type())) {
            case REFERENCE -> sink.setRef(place.refField(), (Ref) plain);
            case NUMBER -> sink.setLong(place.longField(), bitsOf(plain));
            case STRING, BYTES -> sink.setBytes(place.bytesField(), bytesOf(plain));
            case VALUE -> sink.setBytes(place.bytesField(), PlainValues.encode(encoded, refs));
            case HANDLE_LIST -> {
                for (Object each : (List<?>) requireNonNull(plain)) {
                    if (each == null)
                        throw new BadArgumentException(this + " is a list of handles, and cannot hold null");
                    refs.add((Ref) each);
                }
                if (refs.isEmpty()) sink.setRef(place.refField(), null);
                else sink.setList(place.refField(), Lists.draft(refs));
            }
            case VALUE_WITH_HANDLES -> {
                byte[] bytes = PlainValues.encode(encoded, refs);
                sink.setBytesAndList(
                        place.bytesField(), bytes, place.refField(), refs.isEmpty() ? null : Lists.draft(refs));
            }
        }
    }

    private static long bitsOf(@Nullable Object plain) {
        if (plain instanceof Boolean flag) return flag ? 1 : 0;
        return plain instanceof Double real ? Double.doubleToLongBits(real) : (Long) requireNonNull(plain);
    }

    private byte[] bytesOf(@Nullable Object plain) {
        if (plain != null) return plain instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : (byte[]) plain;
        if (Kind.of(place().type()) == Kind.STRING) return new byte[] {Component.NULL_STRING};
        throw new BadArgumentException(this + " is a byte[], and cannot be null");
    }

    @Override
    public String toString() {
        return record.name() + "." + place().name();
    }
}
