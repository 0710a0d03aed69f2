package io.driftwood.torture.machine;

import io.driftwood.torture.record.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** System calls of a running process that fail until further notice. */
public interface IoErrors {
    /** For a node that is not running. */
    IoErrors NONE = () -> " (down)";

    /** Lets them work again, and says what is known of how many failed. */
    String end();

    /** Every {@code open} fails with EMFILE, and so does every {@code accept}. */
    static IoErrors ofOpens(Process process) {
        long usual = Os.limitOpenFiles(process, 3);
        return () -> {
            Os.limitOpenFiles(process, usual);
            return "";
        };
    }

    /** Whether strace is there, and may attach to a process that it did not start. */
    static boolean canFailReads() {
        return Os.succeeds("sh", "-c", "sleep 0.3 & strace -qq -o /dev/null -p $!");
    }

    /** Every read of these files fails with EIO, by way of strace. */
    static IoErrors ofReads(Process process, List<Path> files, Path trace) {
        List<String> command = new ArrayList<>(List.of("strace", "-f", "-qq", "-o", trace.toString()));
        command.addAll(List.of("-e", "trace=read,pread64", "-e", "signal=none", "-e", "inject=read,pread64:error=EIO"));
        files.forEach(file -> command.addAll(List.of("-P", file.toString())));
        command.addAll(List.of("-p", Long.toString(process.pid())));
        Os.pause(process); // or its reads could be over before strace has attached
        try {
            Process tracer = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            Clock.sleepMs(200);
            return () -> {
                tracer.destroy();
                tracer.onExit().join();
                return " (" + injected(trace) + " reads failed)";
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Os.resume(process);
        }
    }

    private static long injected(Path trace) {
        try (Stream<String> lines = Files.lines(trace)) {
            return lines.filter(line -> line.contains("INJECTED")).count();
        } catch (IOException neverAttached) {
            return 0;
        }
    }
}
