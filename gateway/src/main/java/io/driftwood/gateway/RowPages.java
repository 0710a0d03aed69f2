package io.driftwood.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import io.driftwood.admin.json.Json;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Scope;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows that go to the caller a page at a time. The call that begins them is answered with the first page, and each {@code next} with another.
 * RowPages grow, so that a caller who wants only a few rows pays for few, and a transaction depends on few.
 */
final class RowPages {
    private static final int FIRST_ROWS = 16;
    private static final int MAX_ROWS = 2048;
    private static final int FULL_BYTES = 256 << 10;

    private RowPages() {}

    interface Paging {
        void next(RpcCall call);
    }

    interface RowWriter<T> {
        void write(T row, JsonGenerator out) throws IOException;
    }

    static void next(RpcCall call) {
        call.numbered("cursor", Paging.class, "the scan").next(call);
    }

    private static int after(int rows) {
        return Math.min(MAX_ROWS, 4 * rows);
    }

    /** The rows of one page, as JSON. */
    private static final class PageText {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private final JsonGenerator out;
        private int room;

        PageText(int rows) {
            room = rows;
            try {
                out = Json.FACTORY.createGenerator(bytes);
                out.writeStartArray();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void add(Json.Writing row) {
            room--;
            try {
                row.to(out);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        boolean isFull() {
            return room == 0 || bytes.size() >= FULL_BYTES;
        }

        /** @param numbers the reply's other members */
        void send(RpcCall call, Map<String, ?> numbers) {
            call.reply(reply -> {
                out.close();
                reply.writeStartObject();
                for (var each : numbers.entrySet()) reply.writePOJOField(each.getKey(), each.getValue());
                reply.writeFieldName("rows");
                reply.writeRawValue(bytes.toString(StandardCharsets.UTF_8));
                reply.writeEndObject();
            });
        }
    }

    /** For rows whose handles belong to the scope or the attempt that asked. It reads nothing until it is asked. */
    static <T> void pull(RpcCall first, long owner, Iterator<T> rows, RowWriter<T> writer) {
        Paging cursor = first.numbers().make(owner, number -> new Paging() {
            private int most = FIRST_ROWS;

            @Override
            public synchronized void next(RpcCall call) {
                var page = new PageText(most);
                most = after(most);
                boolean hasMore = false;
                try {
                    while (!page.isFull() && rows.hasNext()) page.add(out -> writer.write(rows.next(), out));
                    hasMore = page.isFull();
                } finally {
                    // After a failure too, or the next page would go on without the rows that this one had.
                    if (!hasMore) call.numbers().close(number);
                }
                page.send(call, hasMore ? Map.of("cursor", number) : Map.of());
            }
        });
        cursor.next(first);
    }

    /** For a visit, which runs on this thread until it ends. Each page holds its rows' handles, until the caller closes it or the cursor. */
    static void push(RpcCall first, long owner, Consumer<Visit> rows) {
        Visit visit = first.numbers().make(owner, number -> new Visit(number, first.numbers()));
        visit.next(first);
        try {
            visit.beginPage();
            rows.accept(visit);
            visit.send(true);
        } catch (RuntimeException | Error e) {
            RpcCall asking = visit.awaitRequest();
            if (asking != null) asking.fail(e);
        } finally {
            visit.close();
        }
    }

    /** It makes each page while the caller has the one before. */
    static final class Visit implements Paging, Numbering.Closing {
        private final long number;
        private final Numbering numbers;
        private final IdentityHashMap<ServedHeap, ValueWriter> writers = new IdentityHashMap<>();
        private int most = FIRST_ROWS;
        private PageText page = new PageText(most);
        private long pageNumber;

        // Guarded by this.
        private final Queue<RpcCall> requests = new ArrayDeque<>();
        private boolean hasEnded;

        private Visit(long number, Numbering numbers) {
            this.number = number;
            this.numbers = numbers;
        }

        private void beginPage() {
            writers.clear();
            pageNumber = numbers.add(number, "a page");
        }

        /** The handles that it writes are kept for the page. */
        ValueWriter writerFor(ServedHeap heap) {
            return writers.computeIfAbsent(heap, _ -> {
                Scope scope = heap.schema().heap().scope();
                HandleTable table = HandleTable.open(numbers, pageNumber, heap, scope);
                return new ValueWriter(
                        heap.types(),
                        true,
                        (handle, target, out) -> table.write(scope.keep(handle), target, null, out),
                        scope::read);
            });
        }

        void row(Json.Writing row) {
            page.add(row);
            if (!page.isFull()) return;
            send(false);
            most = after(most);
            page = new PageText(most);
            beginPage();
        }

        private void send(boolean isLast) {
            RpcCall asking = awaitRequest();
            if (asking == null) throw closed();
            page.send(asking, Map.of("cursor", number, "page", pageNumber, "last", isLast));
        }

        private static ClosedException closed() {
            return new ClosedException("the scan has ended, or has been closed", false);
        }

        /** The thread that reads the input may be closing it, and must never wait for the output. */
        private static void failApart(RpcCall call) {
            call.pipes().threads.execute(() -> call.fail(closed()));
        }

        @Override
        public synchronized void next(RpcCall call) {
            if (hasEnded) throw closed();
            requests.add(call);
            notifyAll();
        }

        /** Null once it has been closed. */
        private synchronized @Nullable RpcCall awaitRequest() {
            try {
                while (requests.isEmpty() && !hasEnded) wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            return requests.poll();
        }

        @Override
        public synchronized void close() {
            hasEnded = true;
            for (RpcCall left = requests.poll(); left != null; left = requests.poll()) failApart(left);
            notifyAll();
        }
    }
}
