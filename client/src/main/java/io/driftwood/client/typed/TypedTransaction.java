package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Expectations;
import io.driftwood.client.ImageBuilder;
import io.driftwood.client.LeasedMessage;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.UnreadableMessageException;
import io.driftwood.client.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link Transaction} over records: what the body of {@link TypedScope#transact} reads and writes with. */
public final class TypedTransaction implements Context {
    private final Schema schema;
    private final Transaction tx;

    TypedTransaction(Schema schema, Transaction tx) {
        this.schema = schema;
        this.tx = tx;
    }

    /** The same transaction, for untyped objects. */
    public Transaction raw() {
        return tx;
    }

    /** The object, with any changes that this transaction has made to it. */
    public <T> T get(Handle<T> object) {
        return read(object, Fetch.alone()).value();
    }

    /**
     * One field of the object, as it is stored: the record's constructor does not run. Only that field has to stay as it is, so others
     * may write or add to the rest meanwhile.
     */
    public <T, V> V get(Handle<T> object, Field<T, V> field) {
        return tx.await(getAsync(object, field));
    }

    public <T, V> CompletableFuture<V> getAsync(Handle<T> object, Field<T, V> field) {
        Slot slot = schema.slotOf(field);
        CompletableFuture<View> found = schema.withTypes(viewOf(object.ref(), field))
                .thenApply(view -> {
                    schema.numberOf(view, field);
                    return view;
                });
        if (!slot.kind().takesList()) return found.thenApply(view -> (V) slot.read(view, Lists.NONE));
        return found.thenCompose(view -> Lists.missingFrom(view, holder -> new int[] {slot.refField()}, tx::readAsync)
                .thenApply(lists -> (V) slot.read(view, lists)));
    }

    private CompletableFuture<View> viewOf(Ref object, Field<?, ?> field) {
        // An immutable object needs no validation at all, and a shard can't check a type that has several numbers.
        if (field.layout.isImmutable) return tx.readAsync(object, Lists.ALONE);
        if (schema.mayHaveOtherNumbers(field)) return tx.recall(object);
        Slot slot = field.slot;
        return tx.readFieldsAsync(
                object, schema.number(field.layout), slot.refField(), slot.longField(), slot.bytesField());
    }

    /** Several objects, in the time that it takes to get one. */
    public <T> List<T> getAll(List<Handle<T>> objects) {
        List<CompletableFuture<Snapshot<T>>> reads = new ArrayList<>();
        for (Handle<T> object : objects) reads.add(readAsync(object, Fetch.alone()));
        return reads.stream().map(read -> tx.await(read).value()).toList();
    }

    /** See {@link Transaction#peek}. Collections take it too, as in {@code orders.getAll(tx.peek(), ids)}. */
    public TypedScope peek() {
        return new TypedScope(schema, tx.peek());
    }

    /**
     * Unless the field has this value at the commit, before this transaction's own changes, the transaction fails with an {@link
     * io.driftwood.client.ExpectationException}. Handles are compared by the objects that they name.
     */
    public <T, V> void expect(Handle<T> object, Field<T, V> field, @Nullable V value) {
        if (field.layout.isImmutable)
            throw new BadArgumentException(field + " never changes, since its record is immutable."
                    + " Expect the field or the map's key that points to the object");
        Ref ref = object.ref();
        Slot slot = schema.slotOf(field);
        Expectations expected = tx.expectations();
        if (schema.wasAddedLater(field) || !slot.isComparable() || slot.hasSeveralForms() || slot.isMerged()) {
            // The shard may have other bytes, or none, for what reads as this value.
            Predicate<@Nullable Object> isExpected = slot.expecting(value);
            expectReading(
                    ref,
                    field,
                    (probe, kept) -> probe.getAsync(Handle.of(object.type(), kept), field)
                            .<Boolean>thenApply(isExpected::test));
            return;
        }
        expected.trustToBeMutable(ref);
        tx.expectType(ref, schema.number(field.layout));
        switch (slot.kind()) {
            case REFERENCE -> expected.ofRef(ref, field, slot.refField(), Slot.toRef(value));
            case NUMBER -> expected.ofLong(ref, field, slot.longField(), slot.toLong(value));
            default -> expected.ofBytes(ref, field, slot.bytesField(), slot.toBytes(value));
        }
    }

    /** For collections: see {@link Expectations#ofReading}. */
    public void expectReading(
            Ref object, Object part, BiFunction<TypedTransaction, Ref, CompletableFuture<Boolean>> holds) {
        tx.expectations()
                .ofReading(object, part, (probe, kept) -> holds.apply(new TypedTransaction(schema, probe), kept));
    }

    /** The object and some that it leads to, in one request for each stretch that lies together on a shard. */
    public <T> Snapshot<T> read(Handle<T> object, Fetch<T> fetch) {
        if (fetch.mayMissLists(object.type())) return tx.await(readAsync(object, fetch));
        return schema.snapshot(object, tx.read(object.ref(), fetch.path(object.type())), Lists.NONE);
    }

    public <T> CompletableFuture<Snapshot<T>> readAsync(Handle<T> object, Fetch<T> fetch) {
        return schema.read(object, fetch, tx::readAsync);
    }

    /** It blocks only if lists were missed. */
    @Override
    public <T> Snapshot<T> snapshot(View view, Class<T> type) {
        CompletableFuture<Lists> missed = listsOf(view);
        boolean isReady = missed.isDone() && !missed.isCompletedExceptionally();
        return decode(view, type, isReady ? missed.join() : tx.await(missed));
    }

    @Override
    public <T> CompletableFuture<Snapshot<T>> snapshotAsync(View view, Class<T> type) {
        return schema.listsAsync(view, tx::readAsync).thenApply(missed -> decode(view, type, missed));
    }

    /** Reads what a field of an untyped table points to, or gives null. Only that field has to stay as it is. */
    public <T> CompletableFuture<@Nullable Snapshot<T>> followAsync(
            Ref table, int field, Class<T> type, Fetch<T> fetch) {
        CompletableFuture<@Nullable View> found = schema.withTypes(tx.followAsync(table, field, fetch.path(type)));
        if (!fetch.mayMissLists(type))
            return found.thenApply(view -> view == null ? null : decode(view, type, Lists.NONE));
        return found.thenCompose(view -> view == null
                ? CompletableFuture.completedFuture(null)
                : listsOf(view).thenApply(missed -> decode(view, type, missed)));
    }

    private CompletableFuture<Lists> listsOf(View view) {
        return Lists.missingFrom(view, schema::listFields, tx::readAsync);
    }

    private <T> Snapshot<T> decode(View view, Class<T> type, Lists missed) {
        return schema.snapshot(Handle.of(type, view.ref()), view, missed);
    }

    /** Makes an object, on the shard of what the transaction changes. Until the commit, its handle works only here. */
    public <T extends Record> Handle<T> create(T value) {
        return Handle.of(typeOf(value), make(value, null));
    }

    public <T extends Record> Handle<T> create(T value, Place place) {
        return Handle.of(typeOf(value), make(value, Objects.requireNonNull(place)));
    }

    private Ref make(Record value, @Nullable Place place) {
        ImageBuilder image = schema.imageOf(value);
        if (image != null) return tx.createBy(place, image);
        return place == null ? tx.create(schema.encode(value)) : tx.create(place, schema.encode(value));
    }

    /**
     * Makes a changed copy of an object. Unlike {@link #create}, it gives a new record what a newer program has stored there, and this
     * one has no place for. It blocks, unless the object is mutable and has been read.
     *
     * @throws io.driftwood.client.WrongTypeException if that cannot be kept
     */
    public <T extends Record> Handle<T> createInPlaceOf(Handle<?> old, T value) {
        Successor next = encodeInPlaceOf(tx.await(tx.recall(old.ref())), value);
        Ref made = tx.create(next.draft());
        next.onStored().run();
        return Handle.of(typeOf(value), made);
    }

    /** For collections: the same, as the untyped calls take it, for an object that this transaction has read. */
    public Successor encodeInPlaceOf(View old, Object value) {
        CompletableFuture<Successor> draft = replacing(old, value);
        return draft.isDone() && !draft.isCompletedExceptionally() ? draft.join() : tx.await(draft);
    }

    public CompletableFuture<Successor> encodeInPlaceOfAsync(View old, Object value) {
        return schema.withTypes(CompletableFuture.completedFuture(old)).thenCompose(known -> replacing(known, value));
    }

    private CompletableFuture<Successor> replacing(View old, Object value) {
        if (value instanceof PlainRecord plain) return plain.draftOver(old, tx);
        return rewrites()
                .replacing(old, schema.layoutFor(value), value, () -> schema.encodeInPlaceOf(old, value))
                .thenApply(merged -> merged != null ? merged : Successor.of(schema.encode(value)));
    }

    private Rewrites rewrites() {
        Exchanges exchanges = Exchanges.of(tx);
        return tx.deferred(null, Rewrites.class, () -> new Rewrites(tx, exchanges, schema::layoutOf));
    }

    /** A record's class is final, so it is that of its static type unless that is {@code Record} itself. */
    private static <T extends Record> Class<T> typeOf(T value) {
        return (Class<T>) value.getClass();
    }

    /** A handle on an object that will be {@link #define defined} later, so that new objects can form a ring. */
    public <T extends Record> Handle<T> declare(Class<T> type) {
        return Handle.of(type, tx.declare());
    }

    public <T extends Record> Handle<T> declare(Class<T> type, Place place) {
        return Handle.of(type, tx.declare(place));
    }

    public <T extends Record> void define(Handle<T> declared, T value) {
        ImageBuilder image = schema.imageOf(value);
        if (image != null) tx.defineBy(declared.ref(), image);
        else tx.define(declared.ref(), schema.encode(value));
    }

    public <T, V> void set(Handle<T> object, Field<T, V> field, @Nullable V value) {
        Ref ref = object.ref();
        beginWrite(ref, field);
        if (field.slot.isMerged()) rewrites().set(ref, field.layout.type, schema.slotOf(field), value);
        else field.slot.store(value, new Rewrites.Writes(tx, ref));
    }

    /** As {@link #add(Handle, Field, long, long, long)}, with no bounds but that the sum fits in a long. */
    public <T> void add(Handle<T> object, Field<T, Long> field, long delta) {
        add(object, field, delta, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** See {@link Transaction#add(Ref, int, long, long, long)}. */
    public <T> void add(Handle<T> object, Field<T, Long> field, long delta, long least, long most) {
        field.checkAddable();
        beginWrite(object.ref(), field);
        tx.add(object.ref(), field.slot.longField(), delta, least, most);
    }

    private void beginWrite(Ref ref, Field<?, ?> field) {
        field.checkMutable();
        // A handle's type is only its holder's claim.
        if (schema.mayHaveOtherNumbers(field)) TypeCheck.add(schema, tx, ref, field);
        else tx.expectType(ref, schema.number(field.layout));
        Slot slot = field.slot;
        if (schema.wasAddedLater(field)) tx.grow(ref, slot.refField() + 1, slot.longField() + 1, slot.bytesField() + 1);
    }

    /** Sends a record through a channel if the transaction commits. */
    public void send(Ref channel, Record message) {
        tx.send(channel, schema.encode(message));
    }

    /**
     * The channel's next message, which the commit removes. See {@link Transaction#receive}.
     *
     * @throws UnreadableMessageException if it cannot be made into the type. Catch that in the body, take the message from it
     *     and send it elsewhere, or it stays at the head of its channel
     */
    public <T> Optional<T> receive(Ref channel, Class<T> type, Duration timeout) {
        return tx.receive(
                channel,
                timeout,
                message -> schema.decode(
                        message.view(), tx.await(schema.listsAsync(message.view(), tx::readAsync)), type));
    }

    /** See {@link Transaction#acknowledge}. */
    public void acknowledge(LeasedMessage<?> lease) {
        tx.acknowledge(lease);
    }

    public <T> @Nullable Handle<T> getRoot(String name, Class<T> type) {
        return Handle.ofNullable(type, tx.getRoot(name));
    }

    /** See {@link Transaction#replaceRoot}. */
    public void replaceRoot(String name, @Nullable Handle<?> value) {
        tx.replaceRoot(name, Handle.refOf(value));
    }

    /** See {@link Transaction#setRoot}. */
    public void setRoot(String name, @Nullable Handle<?> value) {
        tx.setRoot(name, Handle.refOf(value));
    }
}
