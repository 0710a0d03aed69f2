package io.driftwood.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One read of an attempt, with what it found. Another attempt may ask the same again, or take the answer over: see {@link Foresight}. */
sealed interface Answer {
    /** What the read began at. */
    long object();

    /** @param handle on its object */
    CompletableFuture<?> askAgain(Workspace work, Ref handle);

    record Whole(long object, ReadPath path, View tree) implements Answer {
        @Override
        public CompletableFuture<?> askAgain(Workspace work, Ref handle) {
            return NotedRead.of(work, handle, path);
        }
    }

    record Fields(long object, SomeFields fields, View view) implements Answer {
        @Override
        public CompletableFuture<?> askAgain(Workspace work, Ref handle) {
            return NotedRead.of(work, handle, fields);
        }
    }

    record Link(long object, int field, ReadPath path, View tree) implements Answer {
        @Override
        public CompletableFuture<?> askAgain(Workspace work, Ref handle) {
            return NotedRead.follow(work, handle, field, path);
        }
    }

    /** @param path null unless the value was read too */
    record Entry(
            long object,
            byte[] key,
            @Nullable ReadPath path,
            Foresight.Slot slot,
            @Nullable View tree) implements Answer {
        @Override
        public CompletableFuture<?> askAgain(Workspace work, Ref handle) {
            return NotedRead.lookUp(work, handle, key, path);
        }
    }
}
