package io.driftwood.cli;

import static java.util.Objects.requireNonNull;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.client.Driftwood;
import io.driftwood.embedded.OpenBackup;
import java.nio.file.Path;
import java.util.function.Consumer;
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
                else if (map == null) new HeapChanges(earlier, later, out).print();
                else MapChanges.print(earlier, later, map, out);
            });
        }
    }

    private void export(OpenBackup backup, Consumer<JsonLine> out) {
        if (map == null) new ExportLines(backup).ofHeap(out);
        else exportMap(backup.heap(), out);
    }

    private void exportMap(Driftwood heap, Consumer<JsonLine> out) {
        try (MapLines lines = MapLines.open(heap, requireNonNull(map))) {
            lines.map().entries.forEach(entry -> out.accept(lines.lineOf(entry)));
        }
    }
}
