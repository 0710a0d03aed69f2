package io.driftwood.client;

import io.driftwood.wire.Reader;
import org.jspecify.annotations.Nullable;

/** What one operation of a {@link Batch} gave. It has a value once the batch has committed. */
public final class Result<T extends @Nullable Object> {
    final Promise<T> promise = new Promise<>();
    private final Decoder<T> decoder;

    @Nullable
    Result<?> next;

    /** Runs on the loop, with the reader at the operation's result. */
    interface Decoder<T extends @Nullable Object> {
        @Nullable
        T decode(Call call, Reader in);
    }

    Result(Decoder<T> decoder) {
        this.decoder = decoder;
    }

    public T get() {
        if (!promise.isDone()) throw new IllegalStateException("the batch has not committed");
        return promise.join();
    }

    void decode(Call call, Reader in) {
        promise.done(decoder.decode(call, in));
    }
}
