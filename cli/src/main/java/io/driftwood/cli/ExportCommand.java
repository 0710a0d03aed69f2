package io.driftwood.cli;

import static java.util.Objects.requireNonNull;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.embedded.OpenBackup;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Prints a map, or all that a backup's roots lead to, as lines of JSON.")
final class ExportCommand implements Runnable {
    @Option(names = "--map", paramLabel = "ROOT", description = "Prints that map's entries, as `import` takes them.")
    private @Nullable String map;

    @Option(names = "--from", paramLabel = "DIR", description = "What `backup` made. Default: the running cluster.")
    private @Nullable Path from;

    @Option(names = "--since", paramLabel = "DIR", description = "An earlier backup. Prints only what differs from it.")
    private @Nullable Path since;

    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    private final MessageDigest sha = newDigest();

    @Override
    public void run() {
        if (from == null) {
            if (map == null || since != null)
                throw new CommandException(
                        since == null ? "give --map, or a backup with --from" : "--since needs --from");
            try (Driftwood heap = cluster.visit()) {
                LinePrinter.print(out -> exportMap(heap, out::line));
            }
            return;
        }
        try (OpenBackup later = OpenBackup.open(from);
                OpenBackup earlier = since == null ? null : OpenBackup.open(since)) {
            LinePrinter.print(out -> {
                if (earlier == null) export(later, out::line);
                else printChanges(earlier, later, out);
            });
        }
    }

    private void export(OpenBackup backup, Consumer<JsonLine> out) {
        if (map == null) new ExportLines(backup, out).ofHeap();
        else exportMap(backup.heap(), out);
    }

    private void exportMap(Driftwood heap, Consumer<JsonLine> out) {
        try (MapLines lines = MapLines.open(heap, requireNonNull(map))) {
            lines.map().entries.forEach(entry -> out.accept(lines.lineOf(entry)));
        }
    }

    /** It keeps only digests in memory, and goes through the earlier backup twice instead. */
    private void printChanges(OpenBackup earlier, OpenBackup later, LinePrinter out) {
        var oldLines = new LongHashSet();
        var subjects = new LongHashSet();
        boolean wasThere;
        try (Scope scope = earlier.heap().scope()) {
            wasThere = map == null || scope.getRoot(map) != null;
        }
        if (wasThere)
            export(earlier, each -> {
                oldLines.add(digest(each));
                out.passOver();
            });
        export(later, each -> {
            subjects.add(digest(each.gone()));
            if (oldLines.contains(digest(each))) out.passOver();
            else out.line(each);
        });
        if (wasThere)
            export(earlier, each -> {
                if (subjects.contains(digest(each.gone()))) out.passOver();
                else out.line(each.gone());
            });
    }

    private long digest(JsonLine line) {
        return ByteBuffer.wrap(sha.digest(line.toString().getBytes(StandardCharsets.UTF_8)))
                .getLong();
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
