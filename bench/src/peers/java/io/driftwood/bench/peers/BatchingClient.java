package io.driftwood.bench.peers;

import static io.driftwood.bench.peers.KeyValueStore.PARTITIONS;

import io.driftwood.bench.peers.KeyValueStore.Connection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges all its callers' requests for a partition into a few large ones. Reads and writes have lanes of their own, so
 * that no read waits for a backup. A request that is made in a future's callback is flushed without being asked.
 */
final class BatchingClient {
    private final List<Lane<List<Long>, List<byte @Nullable []>>> reads = new ArrayList<>();
    private final List<Lane<Writes, List<Boolean>>> writes = new ArrayList<>();

    /** The numbers are how many batches of each kind a partition may have in flight. */
    BatchingClient(KeyValueStore store, int readers, int writers) throws IOException, InterruptedException {
        for (int partition = 0; partition < PARTITIONS; partition++) {
            reads.add(new Lane<>());
            writes.add(new Lane<>());
        }
        for (int partition = 0; partition < PARTITIONS; partition++) {
            for (int i = 0; i < readers; i++) {
                Connection connection = store.connect(partition);
                reads.get(partition).addThread(requests -> read(connection, requests), this::flush);
            }
            for (int i = 0; i < writers; i++) {
                Connection connection = store.connect(partition);
                writes.get(partition).addThread(requests -> write(connection, requests), this::flush);
            }
        }
    }

    CompletableFuture<List<byte @Nullable []>> getAll(int partition, List<Long> keys) {
        return reads.get(partition).add(keys);
    }

    CompletableFuture<List<Boolean>> write(int partition, Writes changes) {
        return writes.get(partition).add(changes);
    }

    void flush() {
        reads.forEach(Lane::flush);
        writes.forEach(Lane::flush);
    }

    private static List<List<byte @Nullable []>> read(Connection connection, List<List<Long>> requests)
            throws IOException {
        List<Long> keys = new ArrayList<>();
        requests.forEach(keys::addAll);
        return shareOut(connection.getAll(keys), requests, List::size);
    }

    private static List<List<Boolean>> write(Connection connection, List<Writes> requests) throws IOException {
        Writes batch = new Writes();
        requests.forEach(batch::addAll);
        return shareOut(
                connection.write(batch), requests, request -> request.swaps().size());
    }

    private static <Q, T extends @Nullable Object> List<List<T>> shareOut(
            List<T> results, List<Q> requests, ToIntFunction<Q> count) {
        List<List<T>> answers = new ArrayList<>(requests.size());
        int from = 0;
        for (Q request : requests) {
            int to = from + count.applyAsInt(request);
            answers.add(results.subList(from, to));
            from = to;
        }
        return answers;
    }
}
