package io.driftwood.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chains the steps of a call. A future keeps what its handler throws, and if nobody read that, the call would never end. */
final class Steps {
    private Steps() {}

    /** @param ifThrown must end the call */
    static <V extends @Nullable Object> void after(
            CompletableFuture<V> future, Consumer<Throwable> ifThrown, BiConsumer<V, @Nullable Throwable> step) {
        CompletableFuture<Boolean> ran = future.handle((value, failure) -> {
            try {
                step.accept(value, failure);
            } catch (Throwable thrown) {
                ifThrown.accept(thrown);
            }
            return true;
        });
        checkRan(ran);
    }

    /** For the future of a step that catches all that it throws. On a stack that is nearly full, even that can fail. */
    static void checkRan(CompletableFuture<Boolean> ran) {
        try {
            ran.getNow(true);
        } catch (CompletionException wrapped) {
            if (wrapped.getCause() instanceof Error error) throw error;
            throw wrapped;
        }
    }
}
