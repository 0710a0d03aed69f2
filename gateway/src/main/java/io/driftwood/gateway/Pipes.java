package io.driftwood.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.driftwood.admin.json.Json;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Messages of JSON-RPC, one to a line. The thread that has read a request serves it, and has another read on meanwhile (Leader/Followers). So
 * no call waits for a thread to wake, nor for any other call. A notification is served before anything else is read.
 */
final class Pipes {
    static final int NOT_JSON = -32700;
    static final int NO_REQUEST = -32600;
    static final int NO_METHOD = -32601;
    static final int FAILED = -32000;

    final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("gateway-", 0).daemon().factory());

    private final BufferedReader in;
    private final OutputStream out;

    /** By their names. Only the thread that reads uses it. */
    private final Map<String, StringBuilder> begun = new HashMap<>();

    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    Pipes(InputStream in, OutputStream out) {
        // A character for each byte, which leaves it to Jackson to check the UTF-8.
        this.in = new BufferedReader(new InputStreamReader(in, StandardCharsets.ISO_8859_1));
        this.out = out;
    }

    /** Returns at the end of the input. */
    void serve(Consumer<Map<?, ?>> server) {
        threads.execute(() -> lead(server));
        ended.join();
    }

    private void lead(Consumer<Map<?, ?>> server) {
        Map<?, ?> request;
        try {
            for (request = next(); request != null && !request.containsKey("id"); request = next())
                server.accept(request);
            if (request == null) ended.complete(null);
            else threads.execute(() -> lead(server));
        } catch (IOException | RuntimeException | Error e) {
            ended.completeExceptionally(e);
            return;
        }
        if (request != null) server.accept(request);
    }

    private @Nullable Map<?, ?> next() throws IOException {
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            String whole = joined(line);
            Map<?, ?> request = whole.isBlank() ? null : requestIn(whole.getBytes(StandardCharsets.ISO_8859_1));
            if (request != null) return request;
        }
        return null;
    }

    /** A long request may come in parts, between which others may. It gives nothing until the last. */
    private String joined(String line) {
        int space = line.startsWith("+") || line.startsWith("=") ? line.indexOf(' ') : -1;
        if (space < 0) return line;
        String name = line.substring(1, space);
        StringBuilder parts = begun.computeIfAbsent(name, _ -> new StringBuilder());
        parts.append(line, space + 1, line.length());
        if (line.startsWith("+")) return "";
        begun.remove(name);
        return parts.toString();
    }

    /** Null if it is none, which has been answered. */
    private @Nullable Map<?, ?> requestIn(byte[] text) {
        try {
            if (Json.TREES.readValue(text) instanceof Map<?, ?> request && request.get("method") instanceof String)
                return request;
            fail(idIn(text), NO_REQUEST, "a request is an object with a method", null);
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            String reason = e instanceof JsonProcessingException parsing ? Json.reasonFor(parsing) : e.toString();
            fail(idIn(text), NOT_JSON, "the request can't be read: " + reason, null);
        }
        return null;
    }

    /** Null unless it comes before whatever is wrong. */
    private static @Nullable Object idIn(byte[] text) {
        try (JsonParser in = Json.FACTORY.createParser(text)) {
            if (in.nextToken() != JsonToken.START_OBJECT) return null;
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                in.nextToken();
                if (name.equals("id")) return Json.TREES.readValue(in);
                in.skipChildren();
            }
            return null;
        } catch (IOException | RuntimeException unreadable) {
            return null;
        }
    }

    void reply(@Nullable Object id, Json.Writing result) {
        send(json -> {
            json.writePOJOField("id", id);
            json.writeFieldName("result");
            result.to(json);
        });
    }

    void fail(@Nullable Object id, int code, String message, @Nullable Map<String, ?> data) {
        // A signal closes the clients as the JVM exits. To the caller that is the gateway's death, and no close of its
        // own.
        if (isJvmExiting()) {
            hangUp();
            return;
        }
        send(json -> {
            json.writePOJOField("id", id);
            json.writeObjectFieldStart("error");
            json.writeNumberField("code", code);
            json.writeStringField("message", message);
            if (data != null) json.writePOJOField("data", data);
            json.writeEndObject();
        });
    }

    /** Not by a hook of our own, since hooks run in no order. */
    private static boolean isJvmExiting() {
        try {
            Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
            return false;
        } catch (IllegalStateException exiting) {
            return true;
        }
    }

    private void hangUp() {
        try {
            out.close();
        } catch (IOException callerHasGone) {
            ended.complete(null);
        }
    }

    void tell(String method, Map<String, ?> params) {
        send(json -> {
            json.writeStringField("method", method);
            json.writePOJOField("params", params);
        });
    }

    /** Nothing is sent if the members throw. */
    private void send(Json.Writing members) {
        var line = new ByteArrayOutputStream(256);
        try (JsonGenerator json = Json.FACTORY.createGenerator(line)) {
            json.writeStartObject();
            json.writeStringField("jsonrpc", "2.0");
            members.to(json);
            json.writeEndObject();
            json.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        synchronized (out) {
            try {
                line.writeTo(out);
            } catch (IOException callerHasGone) {
                ended.complete(null);
            }
        }
    }
}
