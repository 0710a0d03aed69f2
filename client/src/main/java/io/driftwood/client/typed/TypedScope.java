package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.LeasedMessage;
import io.driftwood.client.Message;
import io.driftwood.client.NamedRoot;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.UnreadableMessageException;
import io.driftwood.client.View;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link Scope} over records. See there for how long handles last, and for the ways in which a call can end. */
public final class TypedScope implements Context, AutoCloseable {
    private final Schema schema;
    private final Scope scope;

    TypedScope(Schema schema, Scope scope) {
        this.schema = schema;
        this.scope = scope;
    }

    /** The same scope, for the calls that have no use for types: migration, tickets, opening channels and futures. */
    public Scope raw() {
        return scope;
    }

    public Schema schema() {
        return schema;
    }

    /** See {@link Scope#forOneCall}. */
    public TypedScope forOneCall() {
        return new TypedScope(schema, scope.forOneCall());
    }

    /** See {@link Scope#writeUnder}. */
    public <T extends @Nullable Object> T writeUnder(NamedRoot root, Function<? super TypedScope, T> write) {
        return scope.<T>writeUnder(root, under -> write.apply(new TypedScope(schema, under)));
    }

    public <T extends @Nullable Object> CompletableFuture<T> writeUnderAsync(
            NamedRoot root, Function<? super TypedScope, CompletableFuture<T>> write) {
        return scope.<T>writeUnderAsync(root, under -> write.apply(new TypedScope(schema, under)));
    }

    /** See {@link Scope#transact}. */
    public <T extends @Nullable Object> T transact(Function<TypedTransaction, T> body) {
        return scope.transact(tx -> body.apply(new TypedTransaction(schema, tx)));
    }

    /** {@link #transact}, for a body that has nothing to return. */
    public void update(Consumer<TypedTransaction> body) {
        scope.transact(tx -> {
            body.accept(new TypedTransaction(schema, tx));
            return null;
        });
    }

    /** See {@link Scope#transactOnce}. */
    public <T extends @Nullable Object> T transactOnce(Function<TypedTransaction, T> body) {
        return scope.transactOnce(tx -> body.apply(new TypedTransaction(schema, tx)));
    }

    /** See {@link io.driftwood.client.AsyncScope#transact}. */
    public <T> CompletableFuture<T> transactAsync(Function<TypedTransaction, ? extends CompletionStage<T>> body) {
        return scope.async().transact(tx -> body.apply(new TypedTransaction(schema, tx)));
    }

    public <T> CompletableFuture<T> transactOnceAsync(Function<TypedTransaction, ? extends CompletionStage<T>> body) {
        return scope.async().transactOnce(tx -> body.apply(new TypedTransaction(schema, tx)));
    }

    public <T> Handle<T> keep(Handle<T> handle) {
        return Handle.of(handle.type(), scope.keep(handle.ref()));
    }

    public <T extends Record> Handle<T> allocate(Class<T> type, T value) {
        return allocate(Place.anywhere(), type, value);
    }

    public <T extends Record> Handle<T> allocate(Place place, Class<T> type, T value) {
        try {
            return Handle.of(type, scope.allocate(place, schema.encode(value)));
        } catch (OutcomeUnknownException e) {
            throw e.map(made -> Handle.of(type, (Ref) made));
        }
    }

    /** The object as it is now. */
    public <T> T get(Handle<T> object) {
        return read(object, Fetch.alone()).value();
    }

    /** Several objects, in the time that it takes to get one. Each is of an instant of its own. */
    public <T> List<T> getAll(List<Handle<T>> objects) {
        return readAll(objects, scope.forOneCall().async()::read);
    }

    /**
     * As {@link #getAll}, but it neither waits for transactions that are adding to the objects nor holds new ones back. So a field may lack
     * the latest adds, even one that this program has just had confirmed. It never shows one that does not commit.
     */
    public <T> List<T> estimateAll(List<Handle<T>> objects) {
        return readAll(objects, scope.forOneCall().async()::estimate);
    }

    private <T> List<T> readAll(List<Handle<T>> objects, BiFunction<Ref, ReadPath, CompletableFuture<View>> how) {
        var reads = objects.stream()
                .map(object -> schema.read(object, Fetch.<T>alone(), how))
                .toList();
        return reads.stream().map(read -> await(read).value()).toList();
    }

    /** The object and some that it leads to, in one request for each stretch that lies together on a shard. */
    public <T> Snapshot<T> read(Handle<T> object, Fetch<T> fetch) {
        View view = scope.read(object.ref(), fetch.path(object.type()));
        Lists missed = fetch.mayMissLists(object.type()) ? await(listsOf(view)) : Lists.NONE;
        return schema.snapshot(object, view, missed);
    }

    public <T> CompletableFuture<Snapshot<T>> readAsync(Handle<T> object, Fetch<T> fetch) {
        return schema.read(object, fetch, scope.async()::read);
    }

    @Override
    public <T> Snapshot<T> snapshot(View view, Class<T> type) {
        return schema.snapshot(Handle.of(type, view.ref()), view, await(listsOf(view)));
    }

    @Override
    public <T> CompletableFuture<Snapshot<T>> snapshotAsync(View view, Class<T> type) {
        return schema.listsAsync(view, scope.async()::read)
                .thenApply(lists -> schema.snapshot(Handle.of(type, view.ref()), view, lists));
    }

    private CompletableFuture<Lists> listsOf(View view) {
        return Lists.missingFrom(view, schema::listFields, scope.async()::read);
    }

    /** One that is done does not block, so the client's loop may call this too. */
    private <T> T await(CompletableFuture<T> lists) {
        return lists.isDone() && !lists.isCompletedExceptionally()
                ? lists.join()
                : schema.heap().awaitStep(lists, false);
    }

    public <T, V> void set(Handle<T> object, Field<T, V> field, @Nullable V value) {
        if (field.readsBeforeSetting(value)) update(tx -> tx.set(object, field, value));
        else write(object, field).set(value);
    }

    /** The same, as the last operation of a batch, which it commits. It is not for a field that {@link Field#readsBeforeSetting}. */
    public <T, V> void set(Batch batch, Handle<T> object, Field<T, V> field, @Nullable V value) {
        if (field.readsBeforeSetting(value))
            throw new BadArgumentException(
                    field + " cannot be set in a batch, which could not keep what a newer program"
                            + " has stored in it. Use a transaction");
        new FieldWrite(schema, batch, object, numberOf(object, field), field).set(value);
    }

    /** Sets a field if it holds what is expected, and says whether it did. */
    public <T, V> boolean compareAndSet(Handle<T> object, Field<T, V> field, @Nullable V expected, @Nullable V value) {
        FieldWrite write = write(object, field);
        if (write.commit(write.compareAndSet(expected, value))) return true;
        return field.slot.hasSeveralForms()
                && schema.heap().awaitStep(compareAsRead(object, field, expected, value), true);
    }

    public <T, V> CompletableFuture<Boolean> compareAndSetAsync(
            Handle<T> object, Field<T, V> field, @Nullable V expected, @Nullable V value) {
        if (!schema.mayHaveOtherNumbers(field))
            return compareAndSetAsync(object, schema.number(field.layout), field, expected, value);
        return schema.withTypes(scope.async().read(object.ref(), ReadPath.NONE))
                .thenCompose(view -> compareAndSetAsync(object, schema.numberOf(view, field), field, expected, value));
    }

    private <T, V> CompletableFuture<Boolean> compareAndSetAsync(
            Handle<T> object, int type, Field<T, V> field, @Nullable V expected, @Nullable V value) {
        FieldWrite write = new FieldWrite(schema, scope.batch(), object, type, field);
        CompletableFuture<Boolean> exact = write.commitAsync(write.compareAndSet(expected, value));
        if (!field.slot.hasSeveralForms()) return exact;
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        var unused = exact.thenCompose(isSet -> isSet ? exact : compareAsRead(object, field, expected, value))
                .handle((isSet, failure) ->
                        failure == null ? outcome.complete(isSet) : outcome.completeExceptionally(failure.getCause()));
        return outcome;
    }

    /** A shard compares what is stored, which may be another form of the value, so a loop that reads and compares might never end. */
    private <T, V> CompletableFuture<Boolean> compareAsRead(
            Handle<T> object, Field<T, V> field, @Nullable V expected, @Nullable V value) {
        Predicate<@Nullable Object> isExpected = field.slot.expecting(expected);
        return transactAsync(tx -> tx.readAsync(object, Fetch.alone()).thenApply(found -> {
            boolean matches = isExpected.test(field.accessor.get(found.value()));
            if (matches) tx.set(object, field, value);
            return matches;
        }));
    }

    public <T> long getAndAdd(Handle<T> object, Field<T, Long> field, long delta) {
        FieldWrite write = write(object, field);
        return write.commit(write.getAndAdd(delta));
    }

    private FieldWrite write(Handle<?> object, Field<?, ?> field) {
        return new FieldWrite(schema, scope.batch(), object, numberOf(object, field), field);
    }

    private int numberOf(Handle<?> object, Field<?, ?> field) {
        return schema.mayHaveOtherNumbers(field) && !object.ref().isPending()
                ? schema.numberOf(scope.read(object.ref()), field)
                : schema.number(field.layout);
    }

    public <T> @Nullable Handle<T> getRoot(String name, Class<T> type) {
        return Handle.ofNullable(type, scope.getRoot(name));
    }

    /** Sets a named root whatever it pointed to, which is garbage unless something else leads to it. */
    public void replaceRoot(String name, @Nullable Handle<?> value) {
        scope.replaceRoot(name, Handle.refOf(value));
    }

    /** See {@link Scope#setRoot}. */
    public void setRoot(String name, @Nullable Handle<?> value) {
        scope.setRoot(name, Handle.refOf(value));
    }

    public <T> boolean compareAndSetRoot(String name, @Nullable Handle<T> expected, @Nullable Handle<T> value) {
        return scope.compareAndSetRoot(name, Handle.refOf(expected), Handle.refOf(value));
    }

    /** Sends a record through a channel, which keeps alive whatever it points to. */
    public void send(Ref channel, Record message) {
        scope.send(channel, schema.encode(message));
    }

    public CompletableFuture<Void> sendAsync(Ref channel, Record message) {
        return scope.async().send(channel, schema.encode(message));
    }

    /**
     * Gives the next message, or gives nothing if none comes in time. A sealed interface makes a good type. See {@link
     * Scope#receive(Ref, Duration)}.
     *
     * @throws UnreadableMessageException if it cannot be made into the type. It comes again later, unless it is taken from the exception
     */
    public <T> Optional<T> receive(Ref channel, Class<T> type, Duration timeout) throws InterruptedException {
        return scope.receive(
                channel, timeout, this::withLists, whole -> schema.decode(whole.message.view(), whole.lists, type));
    }

    /** See {@link Scope#lease(Ref, Duration, Duration)}. */
    public <T> Optional<LeasedMessage<T>> lease(Ref channel, Class<T> type, Duration leaseTime, Duration timeout)
            throws InterruptedException {
        return lease(channel, type, 1, leaseTime, timeout).stream().findFirst();
    }

    /** The same for up to so many messages. Each is made into a record when it is asked for, which reads its lists if it has any. */
    public <T> List<LeasedMessage<T>> lease(Ref channel, Class<T> type, int most, Duration leaseTime, Duration timeout)
            throws InterruptedException {
        return scope.lease(channel, most, leaseTime, timeout).stream()
                .map(lease -> lease.map(message -> schema.decode(message, await(withLists(message)).lists, type)))
                .toList();
    }

    /** See {@link Scope#acknowledge}. */
    public void acknowledge(Collection<? extends LeasedMessage<?>> leases) {
        scope.acknowledge(leases);
    }

    private record WholeMessage(Message message, Lists lists) {}

    private CompletableFuture<WholeMessage> withLists(Message message) {
        return schema.listsAsync(message.view(), scope.async()::readPart)
                .thenApply(lists -> new WholeMessage(message, lists));
    }

    @Override
    public void close() {
        scope.close();
    }
}
