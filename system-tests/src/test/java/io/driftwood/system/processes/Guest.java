package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Scope;
import io.driftwood.client.Watch;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.io.File;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** The applications of {@link SomebodyElsesJvmTest}. Each has a JVM to itself, so that all that is found there is the client's. */
public final class Guest {
    private static final int JOBS = 60;

    private Guest() {}

    record Berth(long length) {}

    /** The application's name, a seed, and the directory of the credentials or nothing. */
    static void main(String[] arguments) throws Exception {
        Options options = options(arguments[1], arguments[2]);
        switch (arguments[0]) {
            case "jobs" -> jobs(options);
            case "blocks the JDK's threads" -> blocksTheJdksThreads(options);
            case "blocks the loop" -> blocksTheLoop(options);
            default -> throw new IllegalArgumentException(arguments[0]);
        }
        System.exit(0);
    }

    private static Options options(String seed, String credentials) {
        Options options = Options.seeds(seed).deadline(Duration.ofSeconds(20));
        return credentials.isEmpty() ? options : options.credentials(Path.of(credentials));
    }

    public static void deployed(String seed, String credentials) {
        job(options(seed, credentials));
    }

    /** It leaves scopes, handles, a watch and a timer open, as applications do. */
    private static void job(Options options) {
        try (Driftwood heap = Driftwood.connect(options.listener((_, _, _) -> {}))) {
            Schema schema = Schema.declare(heap, Berth.class);
            HeapMap<String, Berth> berths = HeapMap.open(schema, "berths", String.class, Berth.class);
            TypedScope scope = schema.scope();
            berths.put(scope, "north", new Berth(300));
            heap.automatic().allocate(Draft.of());
            var _ = heap.after(Duration.ofHours(1));
            Watch<Boolean> watch = heap.watch(tx -> tx.getRoot("none") == null);
            assertTrue(watch.next());
            heap.afterEachRejoin(() -> {});
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        Operator.connect(options).close();
        Options nowhere = Options.seeds("localhost:1").connectTimeout(Duration.ofMillis(20));
        assertThrows(DriftwoodException.class, () -> Driftwood.connect(nowhere));
    }

    private static void jobs(Options options) throws Exception {
        Set<String> threads = threads();
        for (int i = 0; i < 5; i++) job(options);
        long heap = usedHeap();
        long direct = usedDirect();
        int descriptors = descriptors();
        for (int i = 0; i < JOBS; i++) job(options);
        assertEquals(threads, threads(), "threads, just after a failed connect");
        Driftwood.connect(options).close();
        assertEquals(threads, threads(), "threads, just after a close");
        assertEquals(descriptors, descriptors(), "descriptors");
        long each = (usedHeap() - heap) / JOBS;
        assertTrue(each < 10_000, each + " bytes of the Java heap for each job");
        assertTrue(usedDirect() - direct <= 4 << 20, "direct memory has grown by " + (usedDirect() - direct));
    }

    private static Set<String> threads() {
        return Thread.getAllStackTraces().keySet().stream().map(Thread::getName).collect(Collectors.toSet());
    }

    private static int descriptors() {
        return Objects.requireNonNull(new File("/proc/self/fd").list()).length;
    }

    private static long usedHeap() {
        for (int i = 0; i < 3; i++) {
            System.gc();
            LockSupport.parkNanos(100_000_000);
        }
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static long usedDirect() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }

    /** With the common pool and the JDK's timer blocked, it rejoins after failed tries, follows a watch, and leaves as it exits. */
    private static void blocksTheJdksThreads(Options options) throws Exception {
        Runnable forEver = () -> {
            while (true) LockSupport.park();
        };
        var _ = new CompletableFuture<Boolean>()
                .completeOnTimeout(true, 300, TimeUnit.MILLISECONDS)
                .thenRun(forEver);
        for (int i = 0; i < 2 * ForkJoinPool.getCommonPoolParallelism(); i++)
            ForkJoinPool.commonPool().execute(forEver);
        // The short timeout below is for the tries at rejoining. It is too short for a cold JVM to load TLS in.
        Driftwood.connect(options).close();
        Driftwood heap = Driftwood.connect(options.name("guest")
                .lease(Duration.ofSeconds(2))
                .deadline(Duration.ofSeconds(1))
                .connectTimeout(Duration.ofSeconds(2)));
        Watch<Boolean> watch = heap.watch(tx -> tx.getRoot("news") != null);
        System.out.println("ready");
        // The test now evicts it, and keeps it out for a while.
        while (heap.rejoins() == 0) {
            try (Scope scope = heap.scope()) {
                assertNull(scope.getRoot("news"));
                watch.next(Duration.ofMillis(200));
            } catch (DriftwoodException | TimeoutException expected) {
                Thread.sleep(10);
            }
        }
        try (Scope scope = heap.scope(Duration.ofSeconds(20))) {
            scope.setRoot("news", scope.allocate(Draft.of()));
        }
        while (!watch.next()) Thread.sleep(10);
    }

    private static void blocksTheLoop(Options options) {
        try (Driftwood heap = Driftwood.connect(options)) {
            heap.after(Duration.ofMillis(500)).thenRun(Guest::theCulprit).join();
        }
    }

    private static void theCulprit() {
        LockSupport.parkNanos(2_000_000_000L);
    }

    /** A container, which has the client and its libraries only in the application's class loader. It names no class of theirs. */
    static final class Container {
        private Container() {}

        static void main(String[] arguments) throws Exception {
            WeakReference<ClassLoader> loader = deployAndStop(arguments[1], arguments[2]);
            for (int i = 0; i < 100 && loader.get() != null; i++) {
                System.gc();
                Thread.sleep(100);
            }
            assertNull(loader.get(), "the application's class loader");
        }

        private static WeakReference<ClassLoader> deployAndStop(String seed, String credentials) throws Exception {
            List<URL> jars = new ArrayList<>();
            for (String jar : System.getProperty("java.class.path").split(File.pathSeparator, -1))
                jars.add(Path.of(jar).toUri().toURL());
            try (var loader = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
                Thread.currentThread().setContextClassLoader(loader);
                loader.loadClass("io.driftwood.system.processes.Guest")
                        .getMethod("deployed", String.class, String.class)
                        .invoke(null, seed, credentials);
                return new WeakReference<>(loader);
            } finally {
                Thread.currentThread().setContextClassLoader(ClassLoader.getSystemClassLoader());
            }
        }
    }
}
