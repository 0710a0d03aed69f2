package io.driftwood.gateway;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.json.Json;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpectationException;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.OutcomeUnknownException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request: its parameters, and the way to answer it, once, from any thread. */
record RpcCall(Pipes pipes, Numbering numbers, Map<?, ?> request) {
    private static final Logger LOG = LoggerFactory.getLogger(RpcCall.class);

    /** A write whose outcome was unknown. It belongs to no scope, since the caller may ask after closing that. */
    record LateOutcome(CompletableFuture<?> outcome, Function<@Nullable Object, Json.Writing> result) {}

    @Nullable
    Object json(String name) {
        return request.get("params") instanceof Map<?, ?> params ? params.get(name) : null;
    }

    boolean has(String name) {
        return json(name) != null;
    }

    <T> T given(String name, Class<T> type) {
        Object value = json(name);
        if (value != null && type.isInstance(value)) return type.cast(value);
        throw new BadArgumentException(
                "the parameter " + name + " must be a " + type.getSimpleName() + ", and not " + value);
    }

    String text(String name) {
        return given(name, String.class);
    }

    List<?> list(String name) {
        return given(name, List.class);
    }

    boolean is(String name) {
        return has(name) && given(name, Boolean.class);
    }

    long whole(String name) {
        return wholeIn(json(name), name);
    }

    long whole(String name, long otherwise) {
        return has(name) ? whole(name) : otherwise;
    }

    static long wholeIn(@Nullable Object json, String what) {
        if (json instanceof Integer || json instanceof Long) return ((Number) json).longValue();
        throw new BadArgumentException(what + " must be a whole number that fits in a long, and not " + json);
    }

    Duration seconds(String name) {
        return Duration.ofNanos(Math.round(given(name, Number.class).doubleValue() * 1e9));
    }

    /** What a parameter is the number of. */
    <T> T numbered(String name, Class<T> type, String what) {
        return numbers.get(whole(name), type, what);
    }

    void reply(Json.Writing result) {
        if (request.containsKey("id")) pipes.reply(request.get("id"), result);
    }

    /** With maps, lists, strings, numbers and the like. */
    void replyWith(@Nullable Object tree) {
        reply(plain(tree));
    }

    static Json.Writing plain(@Nullable Object tree) {
        return out -> out.writePOJO(tree);
    }

    /** Answers with what a write gives, now or when its outcome is known. */
    void write(Supplier<@Nullable Object> write, Function<@Nullable Object, Json.Writing> result) {
        try {
            reply(result.apply(write.get()));
        } catch (OutcomeUnknownException unknown) {
            failUnknown(unknown, result);
        }
    }

    /** For one that gives nothing. */
    void write(Runnable write) {
        write(
                () -> {
                    write.run();
                    return null;
                },
                _ -> plain(null));
    }

    void failUnknown(OutcomeUnknownException unknown, Function<@Nullable Object, Json.Writing> result) {
        long number = numbers.add(Numbering.NOBODY, new LateOutcome(unknown.outcome(), result));
        fail(unknown, new HashMap<>(Map.of("outcome", number)));
    }

    void fail(Throwable thrown) {
        boolean isWrapped = thrown instanceof CompletionException || thrown instanceof ExecutionException;
        fail(isWrapped && thrown.getCause() != null ? thrown.getCause() : thrown, new HashMap<>());
    }

    private void fail(Throwable thrown, Map<String, Object> data) {
        String message = String.valueOf(thrown.getMessage());
        if (thrown instanceof DriftwoodException ours) {
            data.put("kind", ours.getClass().getSimpleName().replaceFirst("Exception$", ""));
            data.put("mayHaveTakenEffect", ours.mayHaveTakenEffect());
        } else if (thrown instanceof IllegalArgumentException || thrown instanceof CommandException) {
            data.putAll(Map.of("kind", "BadArgument", "mayHaveTakenEffect", false));
        } else {
            LOG.error("{} failed", request.get("method"), thrown);
            message = thrown.toString();
            data.putAll(Map.of("kind", "Gateway", "mayHaveTakenEffect", true));
        }
        if (thrown instanceof OutOfBoundsException full) data.put("objectId", full.objectId());
        if (thrown instanceof ExpectationException other) data.put("objectId", other.objectId());
        if (request.containsKey("id")) pipes.fail(request.get("id"), Pipes.FAILED, message, data);
    }
}
