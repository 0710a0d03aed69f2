package io.driftwood.client;

import io.driftwood.wire.Reader;
import org.jspecify.annotations.NullUnmarked;
import org.jspecify.annotations.Nullable;

/** What one operation of a {@link Batch} gave. It has a value once the batch has committed. */
public final class Result<T extends @Nullable Object> {
    private final ClientCall call;
    private final Decoder<T> decoder;
    private @Nullable T value;
    /** Only the result that a call is sent with has one. */
    private @Nullable CallFuture<T> promise;

    @Nullable
    Result<?> next;

    /** Runs on the loop, with the reader at the operation's result. */
    interface Decoder<T extends @Nullable Object> {
        @Nullable
        T decode(ClientCall call, Reader in);
    }

    Result(ClientCall call, Decoder<T> decoder) {
        this.call = call;
        this.decoder = decoder;
    }

    /** Null only if {@code T} allows it. */
    @NullUnmarked
    public T get() {
        if (!call.isAnswered()) throw new IllegalStateException("the batch has not committed");
        return value;
    }

    CallFuture<T> promise() {
        if (promise == null) promise = new CallFuture<>();
        return promise;
    }

    void decode(Reader in) {
        value = decoder.decode(call, in);
    }

    void keepPromise() {
        if (promise != null) promise.done(value);
    }
}
