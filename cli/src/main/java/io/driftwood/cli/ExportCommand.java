package io.driftwood.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.driftwood.admin.CommandException;
import io.driftwood.embedded.OpenBackup;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.temporal.Temporal;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Prints a backup's named roots, and all that they lead to, as lines of JSON.")
final class ExportCommand implements Runnable {
    @Option(names = "--from", required = true, paramLabel = "DIR", description = "What `backup` made.")
    private Path from = Path.of("");

    @Option(names = "--map", paramLabel = "ROOT", description = "Prints that map's keys and values instead.")
    private @Nullable String map;

    @Option(names = "--since", paramLabel = "DIR", description = "An earlier backup. Prints only what differs from it.")
    private @Nullable Path since;

    private final ObjectMapper json = new ObjectMapper()
            .registerModule(new SimpleModule()
                    .addSerializer(Temporal.class, ToStringSerializer.instance)
                    .addSerializer(Duration.class, ToStringSerializer.instance));

    private final MessageDigest sha = newDigest();

    @Override
    public void run() {
        var out = new PrintStream(new BufferedOutputStream(System.out, 1 << 16), false, StandardCharsets.UTF_8);
        try (OpenBackup later = OpenBackup.open(from);
                OpenBackup earlier = since == null ? null : OpenBackup.open(since)) {
            if (earlier == null) exportLater(later, each -> out.println(line(each)));
            else printChanges(earlier, later, out);
        }
        out.flush();
        if (System.out.checkError())
            throw new CommandException("the export is not whole, since its output could not be written");
    }

    /** False if it lacks the map. */
    private boolean export(OpenBackup backup, Consumer<Map<String, @Nullable Object>> out) {
        var lines = new ExportLines(backup, out);
        if (map != null) return lines.ofMap(map);
        lines.ofHeap();
        return true;
    }

    private void exportLater(OpenBackup backup, Consumer<Map<String, @Nullable Object>> out) {
        if (!export(backup, out)) throw new CommandException(from + " has no root '" + map + "'");
    }

    /** It keeps only digests in memory, and goes through the earlier backup twice instead. */
    private void printChanges(OpenBackup earlier, OpenBackup later, PrintStream out) {
        var oldLines = new LongHashSet();
        var subjects = new LongHashSet();
        export(earlier, each -> oldLines.add(digest(line(each))));
        exportLater(later, each -> {
            subjects.add(digest(subjectOf(each).toString()));
            String text = line(each);
            if (!oldLines.contains(digest(text))) out.println(text);
        });
        export(earlier, each -> {
            var subject = subjectOf(each);
            if (!subjects.contains(digest(subject.toString())))
                out.println(line(ExportLines.line(subject.getKey(), subject.getValue(), "gone", true)));
        });
    }

    private static Map.Entry<String, @Nullable Object> subjectOf(Map<String, @Nullable Object> line) {
        return line.entrySet().iterator().next();
    }

    private long digest(String text) {
        return ByteBuffer.wrap(sha.digest(text.getBytes(StandardCharsets.UTF_8)))
                .getLong();
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private String line(Object value) {
        try {
            return json.writeValueAsString(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
