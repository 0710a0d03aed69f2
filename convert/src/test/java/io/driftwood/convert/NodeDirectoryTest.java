package io.driftwood.convert;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.server.disk.Seal;
import io.driftwood.storage.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wherever a switch or its undoing is interrupted, the directory is whole or guarded, and either can be finished. */
class NodeDirectoryTest {
    private static final int FORMAT = 7;
    private static final List<String> NAMES = List.of("log-1", "record-head.0");
    private static final Set<String> OLD = Set.of("old log-1", "old record-head.0");
    private static final Set<String> NEW = Set.of("new log-1", "new record-head.0");

    /** More than either makes. */
    private static final int CHANGES = 10;

    private static final int NEVER = Integer.MAX_VALUE;

    private static final class Interruption extends RuntimeException {}

    private interface Work {
        void run(NodeDirectory directory) throws IOException;
    }

    private static void run(Path data, int changes, Work work) throws IOException {
        var left = new AtomicInteger(changes);
        try (var directory = new NodeDirectory(data, _ -> {
            if (left.decrementAndGet() == 0) throw new Interruption();
        })) {
            work.run(directory);
        } catch (Interruption e) {
            assertTrue(
                    Files.exists(data.resolve(NodeDirectory.GUARD))
                            || Set.of(OLD, NEW).contains(contents(data)),
                    "a node could start on a part");
        }
    }

    private static void convert(NodeDirectory directory) throws IOException {
        if (directory.guard().isEmpty() && contents(directory.path).equals(NEW)) return;
        directory.putGuard(FORMAT, 1);
        if (!directory.isSwitching(FORMAT)) {
            fill(directory.beginNewFiles(), "new ");
            directory.endNewFiles();
        }
        directory.switchOver(FORMAT);
    }

    private static Path fill(Path directory, String age) throws IOException {
        Files.createDirectories(directory);
        for (String name : NAMES) Files.writeString(directory.resolve(name), age + name);
        return directory;
    }

    private static Set<String> contents(Path directory) throws IOException {
        Set<String> contents = new HashSet<>();
        for (String file : Seal.measure(directory).keySet()) contents.add(Files.readString(directory.resolve(file)));
        return contents;
    }

    @Test
    void aSwitchIsFinishedByRunningItAgain(@TempDir Path top) throws IOException {
        for (int changes = 1; changes <= CHANGES; changes++) {
            Path data = fill(top.resolve("" + changes), "old ");
            run(data, changes, NodeDirectoryTest::convert);
            run(data, NEVER, NodeDirectoryTest::convert);
            assertEquals(NEW, contents(data));
            assertEquals(OLD, contents(data.resolve("format-7")));
        }
    }

    @Test
    void anyPartOfASwitchCanBeUndoneAnyNumberOfTimes(@TempDir Path top) throws IOException {
        for (int forward = 1; forward <= CHANGES; forward++) {
            for (int back = 1; back <= CHANGES; back++) {
                Path data = fill(top.resolve(forward + "-" + back), "old ");
                run(data, forward, NodeDirectoryTest::convert);
                run(data, back, directory -> directory.undo(2));
                run(data, NEVER, directory -> directory.undo(3));
                run(data, NEVER, directory -> assertFalse(directory.undo(4)));
                assertEquals(OLD, contents(data));
                if (forward == CHANGES) assertEquals(NEW, contents(data.resolve("format-8.undone")));
            }
        }
    }

    @Test
    void oldFilesWithNoSealAreWholeUntilOneIsDeleted(@TempDir Path top) throws IOException {
        assertTrue(keepsOldFilesWithout(top.resolve("whole")));
        assertFalse(keepsOldFilesWithout(top.resolve("part"), "checkpoint-1"));
    }

    @Test
    void norAreTheyOnceAllButTheLastHaveBeenDeleted(@TempDir Path data) throws IOException {
        assertTrue(keepsOldFilesWithout(data));
        try (var files = Files.list(data.resolve("format-7"))) {
            for (Path file : files.toList()) if (!file.endsWith("record-head.0")) Files.delete(file);
        }
        run(data, NEVER, directory -> assertFalse(directory.keepsOldFiles(), "undo would go back with no checkpoint"));
    }

    @Test
    void thoseThatAnEarlierBuildHasPutAsideCanGoBackButAreNotVouchedFor(@TempDir Path data) throws IOException {
        assertTrue(keepsOldFilesWithout(data));
        run(data, NEVER, directory -> assertFalse(directory.mayLackOldFiles()));
        Files.delete(data.resolve("inventory-of-format-7"));
        run(data, NEVER, directory -> assertTrue(directory.keepsOldFiles() && directory.mayLackOldFiles()));
    }

    private static boolean keepsOldFilesWithout(Path data, String... deleted) throws IOException {
        ByteBuffer stamp = ByteBuffer.allocate(FileFormat.STAMP_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        FileFormat.putStamp(stamp, FORMAT);
        Files.write(fill(data, "old ").resolve("record-head.0"), stamp.array());
        Files.writeString(data.resolve("checkpoint-1"), "old checkpoint");
        try (var directory = new NodeDirectory(data, _ -> {})) {
            directory.putGuard(FORMAT, 1);
            convert(directory);
            for (String file : deleted) Files.delete(directory.kept(FORMAT).resolve(file));
            return directory.keepsOldFiles();
        }
    }
}
