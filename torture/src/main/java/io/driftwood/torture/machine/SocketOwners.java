package io.driftwood.torture.machine;

import io.driftwood.torture.record.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Asks the kernel which process opened a connection, so that the proxy need not understand a byte of it. */
final class SocketOwners {
    static final String NOBODY = "";

    private static final int MIN_GAP_MS = 150;
    private static final Pattern SPACES = Pattern.compile(" +");

    private final Map<String, Long> pids =
            new ConcurrentHashMap<>(Map.of("torture", ProcessHandle.current().pid()));
    private final Map<String, String> namesByConnection = new HashMap<>();
    private long readAtNs = System.nanoTime();

    void add(String name, Process process) {
        pids.values().removeIf(pid -> ProcessHandle.of(pid).isEmpty());
        pids.put(name, process.pid());
    }

    /** {@link #NOBODY} if the caller has closed its end. */
    synchronized String of(Socket accepted, long acceptedAtNs) {
        if (readAtNs - acceptedAtNs <= 0) read();
        int address = ByteBuffer.wrap(accepted.getLocalAddress().getAddress())
                .order(ByteOrder.nativeOrder())
                .getInt();
        String connection = "%04X %08X:%04X".formatted(accepted.getPort(), address, accepted.getLocalPort());
        return namesByConnection.getOrDefault(connection, NOBODY);
    }

    private void read() {
        // Asking is costly, and across a cut peers redial all the time, so one answer serves a batch of them.
        Clock.sleepMs(MIN_GAP_MS - (System.nanoTime() - readAtNs) / 1_000_000);
        readAtNs = System.nanoTime();
        Map<String, String> namesBySocket = new HashMap<>();
        pids.forEach((name, pid) -> openFiles(pid).forEach(file -> namesBySocket.put(linkTarget(file), name)));
        namesByConnection.clear();
        for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
            for (String line : lines(table)) {
                String[] columns = SPACES.split(line.strip(), 11);
                String name = namesBySocket.get("socket:[" + columns[9] + "]");
                if (name != null) namesByConnection.put(tail(columns[1], 4) + " " + tail(columns[2], 13), name);
            }
        }
    }

    private static String tail(String text, int length) {
        return text.substring(text.length() - length);
    }

    // Processes end and files close while we look, and a kernel may have no IPv6. What has gone is left out.

    private static List<Path> openFiles(long pid) {
        try (Stream<Path> files = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            return files.toList();
        } catch (IOException | UncheckedIOException e) {
            return List.of();
        }
    }

    private static String linkTarget(Path link) {
        try {
            return Files.readSymbolicLink(link).toString();
        } catch (IOException e) {
            return "";
        }
    }

    private static List<String> lines(String file) {
        try {
            return Files.readAllLines(Path.of(file));
        } catch (IOException e) {
            return List.of();
        }
    }
}
