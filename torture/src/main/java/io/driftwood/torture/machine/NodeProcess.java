package io.driftwood.torture.machine;

import io.driftwood.torture.record.Clock;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node: an address, a disk, and the process that runs on them, if any. One thread at a time may act on it. */
public final class NodeProcess implements AutoCloseable {
    private static final long MAX_LOG_BYTES = 8 << 20;

    private final String name;
    private final InetSocketAddress advertised;
    private final InetSocketAddress real;
    private final NodeDisk disk;
    private final Path log;
    private final Path clockFile;
    private final Path anchors = Os.makeDirectory(Path.of("/dev/shm", "torture-" + UUID.randomUUID()));
    private final FaultProxy proxy;
    private final List<String> command;
    private final Supplier<String> clusterName;
    private volatile @Nullable Process process;
    private @Nullable Closeable line;

    NodeProcess(
            String name,
            InetSocketAddress advertised,
            NodeDisk disk,
            Path logs,
            FaultProxy proxy,
            List<String> nodeCommand,
            Supplier<String> clusterName) {
        this.clusterName = clusterName;
        this.name = name;
        this.advertised = advertised;
        this.disk = disk;
        this.proxy = proxy;
        real = new InetSocketAddress(advertised.getAddress(), advertised.getPort() + 1);
        log = logs.resolve(name + ".log");
        clockFile = logs.resolve(name + ".clock");
        command = new ArrayList<>(nodeCommand);
        command.addAll(List.of("--listen", format(real), "--advertise", address(), "--host", name));
        command.addAll(List.of("--data", disk.data().toString(), "--anchors", anchors.toString()));
    }

    static String format(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }

    public String name() {
        return name;
    }

    public String address() {
        return format(advertised);
    }

    /** Behind the proxy. */
    public InetSocketAddress realAddress() {
        return real;
    }

    public NodeDisk disk() {
        return disk;
    }

    /** From its next start. The cluster must be a secured one. */
    public void use(CredentialFiles credentials) {
        command.set(command.indexOf("--credentials") + 1, credentials.of(CredentialFiles.NODE));
    }

    /** Does nothing if it has been started already. */
    public void start() {
        start(Map.of());
    }

    private void start(Map<String, String> environment) {
        if (process != null) return;
        try {
            if (Files.exists(log) && Files.size(log) > MAX_LOG_BYTES)
                Files.move(log, log.resolveSibling(name + ".old.log"), StandardCopyOption.REPLACE_EXISTING);
            List<String> named = new ArrayList<>(command);
            named.add("--cluster=" + clusterName.get());
            ProcessBuilder builder = new ProcessBuilder(named)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
            builder.environment().putAll(environment);
            Process started = builder.start();
            process = started;
            proxy.introduce(name, started);
            line = proxy.answer(name, advertised, real);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** {@code kill -9} */
    public void kill() {
        Process victim = process;
        process = null;
        if (victim != null) victim.destroyForcibly().onExit().join();
        try {
            if (line != null) line.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Kills it, and empties its machine's memory. So its next start can't tell whether its disk has gone back in time. */
    public void reboot() {
        kill();
        Os.delete(anchors);
        Os.makeDirectory(anchors);
    }

    /** SIGTERM. It must be followed by {@link #stop}. */
    public void askToStop() {
        if (process != null) process.destroy();
    }

    /** Asks it to stop, and kills it if it has not within the 30 s that the manual allows. */
    public void stop() {
        stopWithin(30);
    }

    public void stopWithin(int seconds) {
        Process victim = process;
        if (victim == null) return;
        victim.destroy();
        victim.onExit().completeOnTimeout(victim, seconds, TimeUnit.SECONDS).join();
        kill();
    }

    public void pause() {
        if (process != null) Os.pause(process);
    }

    public void resume() {
        if (process != null) Os.resume(process);
    }

    /** The most memory that it has had resident since it started; 0 if it is not running. */
    public long peakResidentMiB() {
        Process current = process;
        if (current == null) return 0;
        try (Stream<String> status = Files.lines(Path.of("/proc/" + current.pid() + "/status"))) {
            return status.filter(entry -> entry.startsWith("VmHWM:"))
                    .mapToLong(entry -> Long.parseLong(entry.replaceAll("\\D", "")) >> 10)
                    .sum();
        } catch (IOException | UncheckedIOException ended) {
            return 0;
        }
    }

    /** How it ended, if it did so without being told to. */
    public Optional<String> death() {
        Process current = process;
        if (current == null || current.isAlive()) return Optional.empty();
        return Optional.of(name + " exited by itself with status " + current.exitValue() + "; see " + log);
    }

    /** Without a file system of its own to fill, the process is forbidden to write past the start of any file. */
    public void setDiskFull(boolean full) {
        Process current = process;
        if (disk.isMounted() && full) disk.fill();
        else if (disk.isMounted()) disk.makeRoom();
        else if (current != null)
            Os.succeeds("prlimit", "--pid", current.pid(), "--fsize=" + (full ? "1" : "unlimited") + ":");
    }

    /** Returns the moment that it has bound its port, which is before it has read its disk, or when the time is up. */
    public void awaitListening(int limitMs) {
        knock(limitMs, false);
    }

    /** Returns the moment that it is running, and hangs up on nonsense, or when the time is up. */
    public void awaitRunning(int limitMs) {
        knock(limitMs, true);
    }

    private void knock(int limitMs, boolean untilAnswered) {
        for (long endNs = System.nanoTime() + limitMs * 1_000_000L; System.nanoTime() < endNs; Clock.sleepMs(2)) {
            try (Socket socket = new Socket(real.getAddress(), real.getPort())) {
                if (!untilAnswered) return;
                socket.setSoTimeout(limitMs);
                socket.getOutputStream().write(new byte[] {-1, -1, -1, -1, -1, -1, -1, -1});
                var _ = socket.getInputStream().read();
                return;
            } catch (IOException notYet) {
                if (death().isPresent()) return;
            }
        }
    }

    public IoErrors failOpens() {
        Process current = process;
        return current == null ? IoErrors.NONE : IoErrors.ofOpens(current);
    }

    /** Of the files that its disk has now. The JVM's own are spared, since it crashes if it can't read a class. */
    public IoErrors failReads() {
        Process current = process;
        if (current == null) return IoErrors.NONE;
        return IoErrors.ofReads(current, disk.files(), log.resolveSibling(name + ".strace"));
    }

    /** libfaketime, if it is installed. */
    public static Optional<Path> clockLibrary() {
        return Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib", "local/lib")
                .map(directory -> Path.of("/usr", directory, "faketime", "libfaketimeMT.so.1"))
                .filter(Files::exists)
                .findFirst();
    }

    /** Starts it so that {@link #stepClock} works. Its monotonic clock stays true, as in a real step. */
    public void startWithFalseClock() {
        stepClock(0);
        start(Map.of(
                "LD_PRELOAD", clockLibrary().orElseThrow().toString(),
                "FAKETIME_TIMESTAMP_FILE", clockFile.toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
    }

    public void stepClock(long offsetS) {
        try {
            Path draft = Files.writeString(clockFile.resolveSibling(name + ".draft"), "%+d\n".formatted(offsetS));
            Files.move(draft, clockFile, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        disk.thaw(); // a process that is waiting for a frozen disk can't die
        kill();
        disk.close();
        Os.delete(anchors);
    }
}
