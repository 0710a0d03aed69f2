package io.driftwood.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Shows which files and directories are really synced, as the JVM's flight recorder sees it. */
public final class Syncs {
    private Syncs() {}

    public interface Work {
        void run() throws IOException;
    }

    /** The absolute paths that any thread synced meanwhile, in order. */
    public static List<Path> during(Work work) throws IOException {
        Path dump = Files.createTempFile("syncs", ".jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            work.run();
            recording.stop();
            recording.dump(dump);
            return RecordingFile.readAllEvents(dump).stream()
                    .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                    .map(event -> Path.of(event.getString("path")).toAbsolutePath())
                    .toList();
        } finally {
            Files.delete(dump);
        }
    }
}
