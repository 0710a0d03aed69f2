package io.driftwood.client.typed;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The outcome of a typed receive that was unknown. To cancel it, or time it out, gives up the receive itself, so that a
 * message which comes after that is kept for the next.
 */
final class LateMessage<T> extends CompletableFuture<Optional<T>> {
    private final CompletableFuture<?> receive;

    LateMessage(CompletableFuture<?> receive, Function<Object, T> decode) {
        this.receive = receive;
        var unused = receive.handle((taken, failure) -> {
            if (failure != null) return super.completeExceptionally(failure);
            try {
                return complete(((Optional<?>) taken).map(decode));
            } catch (RuntimeException e) {
                return super.completeExceptionally(e);
            }
        });
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return receive.cancel(mayInterruptIfRunning);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        return receive.completeExceptionally(failure);
    }
}
