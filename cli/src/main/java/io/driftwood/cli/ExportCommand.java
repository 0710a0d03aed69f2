package io.driftwood.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.ObjectImage;
import io.driftwood.admin.Types;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Declaration;
import io.driftwood.embedded.OpenBackup;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.Temporal;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Prints a backup's named roots, and all that they lead to, as lines of JSON.")
final class ExportCommand implements Runnable {
    @Option(names = "--from", required = true, paramLabel = "DIR", description = "What `backup` made.")
    private Path from = Path.of("");

    private final ObjectMapper json = new ObjectMapper()
            .registerModule(new SimpleModule()
                    .addSerializer(Temporal.class, ToStringSerializer.instance)
                    .addSerializer(Duration.class, ToStringSerializer.instance));

    /** Of the messages whose cells have been printed, and which are yet to be. */
    private final Map<Long, Integer> messageTypes = new HashMap<>();

    record Root(String root, String ref) {}

    @Override
    public void run() {
        var out = new PrintStream(new BufferedOutputStream(System.out, 1 << 16), false, StandardCharsets.UTF_8);
        try (OpenBackup backup = OpenBackup.open(from);
                Scope scope = backup.heap().scope()) {
            var types = new Types(Declaration.inHeap(scope));
            Map<String, Long> roots = GetCommand.roots(scope);
            roots.forEach((name, id) -> out.println(line(new Root(name, Refs.format(id)))));
            backup.trace(
                    roots.values().stream().mapToLong(id -> id).toArray(),
                    (image, id) -> out.println(line(new ObjectImage(withOwnType(image, id)).toTree(id, types))));
        }
        out.flush();
        if (System.out.checkError())
            throw new CommandException("the export is not whole, since its output could not be written");
    }

    /** A message's type is kept in its cell, which is the only way to it. */
    private byte[] withOwnType(byte[] image, long id) {
        var object = new ObjectImage(image);
        long header = Bytes.i64(image, 0);
        if (ObjectLayout.type(header) == ObjectLayout.CELL) messageTypes.put(object.ref(1), (int) object.number(0));
        Integer type = messageTypes.remove(id);
        if (type != null) Bytes.putI64(image, 0, ObjectLayout.withType(header, type));
        return image;
    }

    private String line(Object value) {
        try {
            return json.writeValueAsString(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
