package io.driftwood.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.driftwood.admin.json.Json;
import io.driftwood.admin.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The real Python package with a real gateway, as {@code python/tests/order_writer.py} uses it. */
final class PythonProgram {
    private static final Path ROOT = Path.of("..").toAbsolutePath();

    private final Process process;

    PythonProgram(List<String> seeds) {
        Path tools = ROOT.resolve(".driftwood/python-tools/bin/python3");
        List<String> command = new ArrayList<>(List.of(
                Files.exists(tools) ? tools.toString() : "python3",
                "-B",
                ROOT.resolve("python/tests/order_writer.py").toString(),
                String.join(",", seeds)));
        command.addAll(LocalNode.command("-XX:TieredStopAtLevel=1"));
        command.removeLast();
        var builder = new ProcessBuilder(command).redirectError(Redirect.INHERIT);
        builder.environment().keySet().removeIf(name -> name.startsWith("DRIFTWOOD_"));
        builder.environment().put("PYTHONPATH", ROOT.resolve("python/src").toString());
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** To close either of its writers ends it. */
    OrderWriter writer(boolean hasFirstClasses) {
        return new Writer(this, hasFirstClasses);
    }

    private record Writer(PythonProgram python, boolean hasFirstClasses) implements OrderWriter {
        @Override
        public boolean put(String map, String key, Map<String, Object> value) {
            try {
                var requests = python.process.outputWriter(UTF_8);
                requests.write(Json.text(out -> out.writePOJO(List.of(map, key, value, hasFirstClasses))) + "\n");
                requests.flush();
                String answer = python.process.inputReader(UTF_8).readLine();
                assertNotNull(answer, "Python has failed. It must be 3.11 or later");
                return answer.equals("stored");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            try {
                python.process.getOutputStream().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            assertEquals(0, python.process.onExit().join().exitValue());
        }
    }
}
