package io.driftwood.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.ObjectImage;
import io.driftwood.admin.Types;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Declaration;
import io.driftwood.embedded.OpenBackup;
import io.driftwood.wire.Refs;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Prints a backup's named roots, and all that they lead to, as lines of JSON.")
final class ExportCommand implements Runnable {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "DIR",
            description = "What `backup` made. It must fit in memory.")
    private Path from = Path.of("");

    record Root(String root, String ref) {}

    @Override
    public void run() {
        var json = new ObjectMapper();
        var out = new PrintStream(new BufferedOutputStream(System.out, 1 << 16), false, StandardCharsets.UTF_8);
        try (OpenBackup backup = OpenBackup.open(from);
                Scope scope = backup.heap().scope()) {
            var types = new Types(Declaration.inHeap(scope));
            Map<String, Long> roots = GetCommand.roots(scope);
            roots.forEach((name, id) -> out.println(json.<JsonNode>valueToTree(new Root(name, Refs.format(id)))));
            backup.trace(
                    roots.values().stream().mapToLong(id -> id).toArray(),
                    (image, id) -> out.println(json.<JsonNode>valueToTree(new ObjectImage(image).toTree(id, types))));
        }
        out.flush();
        if (System.out.checkError())
            throw new CommandException("the export is not whole, since its output could not be written");
    }
}
