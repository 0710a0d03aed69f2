package io.driftwood.client;

import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.RequestPlace;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A client with one channel, on shard 1 of a {@link Stage}. */
abstract class ChannelCase {
    static final Duration MINUTE = Duration.ofMinutes(1);
    static final Writer EMPTY = leased();

    final List<Long> transactionsNs = new ArrayList<>();
    final Stage stage = new Stage(new byte[0], Options.seeds("n:1").listener((kind, tookNs, failure) -> {
        if (kind == CallListener.Kind.TRANSACTION) transactionsNs.add(tookNs);
    }));
    final Scope scope = stage.heap.scope();
    final Ref channel = stage.lend(scope, id(1, 1));

    /** The answer to a LEASE. Message N is in cell N, and points to object N of shard 2. */
    static Writer leased(int... messages) {
        Writer results = new Writer().i32(messages.length);
        for (int number : messages) {
            Writer image = image(id(2, number));
            results.i64(id(1, number)).i32(1).raw(image.array(), 0, image.length());
        }
        return ok(results);
    }

    static int numberOf(CompletableFuture<Optional<Message>> receive) {
        return Refs.slot(result(receive).orElseThrow().view().getId(0));
    }

    /** The request itself, without the name of the one that it stays behind. */
    static byte[] withoutPlace(byte[] request) {
        Reader in = Reader.of(request);
        if (RequestKind.read(in) != RequestKind.BEHIND) return request;
        RequestPlace.read(in);
        return Arrays.copyOfRange(request, in.position(), request.length);
    }

    /** Each request's first operation, and the message that it acknowledges or releases. */
    static List<String> told(Sent write) {
        List<String> all = new ArrayList<>();
        for (byte[] request : write.requests()) {
            Reader in = Reader.of(request);
            if (RequestKind.read(in) == RequestKind.COMMIT) in.bool();
            Op op = Op.read(in);
            if (op == Op.ACKNOWLEDGE) in.i64();
            all.add(op == Op.ACKNOWLEDGE || op == Op.RELEASE ? op + " " + Refs.slot(in.i64()) : op.name());
        }
        return all;
    }

    Sent expect(String... requests) {
        Sent write = stage.one(MessageType.WRITE);
        assertEquals(List.of(requests), told(write));
        return write;
    }

    CompletableFuture<Optional<Message>> receive() {
        return scope.async().receive(channel, MINUTE);
    }
}
