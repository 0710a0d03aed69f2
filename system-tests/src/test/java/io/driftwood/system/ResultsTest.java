package io.driftwood.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every run in results/ says where it came from, and the documents' charts show those runs. */
class ResultsTest {
    private static final Path ROOT = Path.of("..");

    @Test
    void everyRunHasItsCommitMachineAndCommand() throws IOException {
        for (Path table : filesIn("results", ".csv")) {
            if (table.getFileName().toString().startsWith("timeline-")) continue;
            List<String> lines = Files.readAllLines(table);
            List<String> columns = cells(lines.getFirst());
            for (String line : lines) {
                List<String> row = cells(line);
                assertEquals(columns.size(), row.size(), table + ": " + line);
                for (String column : List.of("commit", "machine", "command"))
                    assertTrue(
                            columns.contains(column)
                                    && !row.get(columns.indexOf(column)).isEmpty(),
                            table + " has no " + column + " in " + line);
            }
        }
    }

    @Test
    void theChartsAreThoseOfTheTables(@TempDir Path drawn) throws Exception {
        String launcher =
                Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process tool = new ProcessBuilder(launcher, "tools/DrawCharts.java", drawn.toString())
                .directory(ROOT.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(tool.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, tool.waitFor(), output);
        for (Path chart : filesIn("results/charts", ".svg"))
            assertEquals(
                    -1,
                    Files.mismatch(chart, drawn.resolve(chart.getFileName())),
                    chart + " is out of date: ./driftwood run tools/DrawCharts.java");
    }

    private static List<String> cells(String line) {
        return List.of(line.replaceAll("\"[^\"]*\"", "quoted").split(",", -1));
    }

    private static List<Path> filesIn(String directory, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(ROOT.resolve(directory))) {
            List<Path> found =
                    files.filter(file -> file.toString().endsWith(suffix)).toList();
            assertFalse(found.isEmpty());
            return found;
        }
    }
}
