package io.driftwood.client.typed;

import io.driftwood.client.Message;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link Scope} over records. See there for how long handles last, and for the ways in which a call can end. */
public final class TypedScope implements AutoCloseable {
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
        return schema.decode(scope.read(object.ref()), object.type());
    }

    /** The object and some that it leads to, in one request for each stretch that lies together on a shard. */
    public <T> Snapshot<T> read(Handle<T> object, Fetch<T> fetch) {
        return new Snapshot<>(schema::decode, object, scope.read(object.ref(), fetch.path()));
    }

    public <T> CompletableFuture<Snapshot<T>> readAsync(Handle<T> object, Fetch<T> fetch) {
        return scope.async()
                .read(object.ref(), fetch.path())
                .thenApply(view -> new Snapshot<>(schema::decode, object, view));
    }

    /** What an untyped read found. */
    public <T> Snapshot<T> snapshot(View view, Class<T> type) {
        return new Snapshot<>(schema::decode, Handle.of(type, view.ref()), view);
    }

    public <T, V> void set(Handle<T> object, Field<T, V> field, @Nullable V value) {
        batch().set(object, field, value).commit();
    }

    /** Sets a field if it holds what is expected, and says whether it did. */
    public <T, V> boolean compareAndSet(Handle<T> object, Field<T, V> field, @Nullable V expected, @Nullable V value) {
        TypedBatch batch = batch();
        return commit(batch, batch.compareAndSet(object, field, expected, value));
    }

    public <T> long getAndAdd(Handle<T> object, Field<T, Long> field, long delta) {
        TypedBatch batch = batch();
        return commit(batch, batch.getAndAdd(object, field, delta));
    }

    private static <R> R commit(TypedBatch batch, Result<R> result) {
        try {
            batch.commit();
            return result.get();
        } catch (OutcomeUnknownException e) {
            throw e.map(done -> result.get());
        }
    }

    public TypedBatch batch() {
        return batch(Place.anywhere());
    }

    public TypedBatch batch(Place place) {
        return new TypedBatch(schema, scope.batch(place));
    }

    /** Begins a set of new objects that spans shards. */
    public Graph graph() {
        return new Graph(schema, this);
    }

    public <T> @Nullable Handle<T> getRoot(String name, Class<T> type) {
        return Handle.ofNullable(type, scope.getRoot(name));
    }

    /** Points a named root at an object, or removes it if the value is null. */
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

    /** Takes the next message, or gives nothing if none comes in time. A sealed interface makes a good type. */
    public <T> Optional<T> receive(Ref channel, Class<T> type, Duration timeout) throws InterruptedException {
        try {
            return decode(scope.receive(channel, timeout), type);
        } catch (OutcomeUnknownException e) {
            throw e.map(taken -> decode((Optional<?>) taken, type));
        }
    }

    private <T> Optional<T> decode(Optional<?> taken, Class<T> type) {
        return taken.map(message -> schema.decode(((Message) message).view(), type));
    }

    @Override
    public void close() {
        scope.close();
    }
}
