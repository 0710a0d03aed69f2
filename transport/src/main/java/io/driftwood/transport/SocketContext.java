package io.driftwood.transport;

import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.Reader;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a loop's links and connections share. Only the loop's thread touches it. */
final class SocketContext {
    private static final Logger LOG = LoggerFactory.getLogger(SocketContext.class);
    private static final long COMPLAINT_GAP_NS = 5_000_000_000L;
    /** Arenas grow by 1 MiB, which keeps an idle node small. */
    private static final ByteBufAllocator POOL = new PooledByteBufAllocator(true, 2, 4, 8192, 7, 256, 64, false);

    final LoopCallbacks loop;
    Hello hello;
    final Credentials credentials;
    final MemoryBudget memory;
    final ByteBufAllocator allocator = POOL;
    final Traffic.TrafficCounters counters = new Traffic.TrafficCounters();
    final DeferredSocketOps deferred = new DeferredSocketOps(System::nanoTime);
    final ReadBudget reads = new ReadBudget(POOL);
    final SendChunks chunks = new SendChunks(POOL, SendChunks.FRAMES_BYTES);
    final SendChunks records = new SendChunks(POOL, TlsRecords.CHUNK_BYTES);
    final byte[] scratch = new byte[ReadBudget.READ_BYTES];
    final Reader reader = new Reader();
    /** For the arithmetic of TLS handshakes, and for reading a token again. A link has at most one task here, and {@link Admission} bounds the rest. */
    final ThreadPoolExecutor helpers =
            new ThreadPoolExecutor(
                    4,
                    4,
                    5,
                    TimeUnit.SECONDS,
                    new LinkedBlockingQueue<>(),
                    new DefaultThreadFactory("driftwood-dial", true)) {
                @Override
                public void execute(Runnable task) {
                    try {
                        super.execute(task);
                    } catch (OutOfMemoryError noThread) {
                        // For a thread that it has, or the one that the next look at the credentials starts.
                        getQueue().add(task);
                    }
                }
            };

    Executor handshakes = helpers;
    BiConsumer<String, String> onRefused = (address, reason) -> {};
    BiConsumer<String, String> onUnresolved = (address, why) -> {};

    /** The links that have something to write, or want to connect, at the end of this turn. */
    final ArrayDeque<SocketLink> dueLinks = new ArrayDeque<>();

    /** Whether what is sent now is to leave in the middle of the turn, and the links that have been given such frames. */
    boolean isHurrying;

    final ArrayDeque<SocketLink> hurriedLinks = new ArrayDeque<>();

    final KnownNames names;

    /** Where the nodes that are connected to us have dialled from, by the addresses that they advertise. */
    final Map<String, InetSocketAddress> callers = new HashMap<>();

    /** When this turn's writing began. */
    long writingNs;

    private long complainedNs = System.nanoTime() - COMPLAINT_GAP_NS;

    SocketContext(LoopCallbacks loop, Hello hello, Credentials credentials, MemoryBudget memory) {
        this.loop = loop;
        this.hello = hello;
        this.credentials = credentials;
        this.memory = memory;
        names = new KnownNames(loop);
        helpers.allowCoreThreadTimeOut(true);
    }

    /** Logs what a peer did wrong, but not so often that a peer could fill the disk. */
    void complain(String what) {
        long nowNs = System.nanoTime();
        if (nowNs - complainedNs < COMPLAINT_GAP_NS) return;
        complainedNs = nowNs;
        LoopThread.callBack(() -> LOG.warn("{}", what));
    }

    void close() {
        helpers.shutdownNow();
        Threads.awaitEnd(helpers);
        names.close();
        reads.close();
        chunks.close();
        records.close();
    }

    /** The address cannot be used, and trying again will not help. */
    void refused(String address, String reason) {
        loop.schedule(0, () -> onRefused.accept(address, reason));
    }

    /** The address could not be reached, perhaps because its name could not be looked up. */
    void unresolved(String address, String why) {
        loop.schedule(0, () -> onUnresolved.accept(address, why));
    }
}
