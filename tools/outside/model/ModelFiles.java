import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/** The model's part of the record: a file of {@link ModelLine}s for each program, and each board's log as the audit found it. */
@NullMarked
final class ModelFiles {
    private final Path home;

    ModelFiles(Path home) {
        this.home = home;
    }

    Consumer<ModelLine> writerFor(int life) throws IOException {
        OutputStream file =
                new FileOutputStream(home.resolve("model-" + life + ".tsv").toFile(), true);
        return line -> {
            String text = row(
                    line.id(),
                    line.board(),
                    line.seed(),
                    line.outcome(),
                    line.start(),
                    line.end(),
                    joined(line.peeked()),
                    joined(line.answers()));
            try {
                // In one write, so that threads' lines don't mix.
                file.write((text + "\n").getBytes(UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    /** The last line of each id. */
    Map<Long, ModelLine> readLines() throws IOException {
        Map<Long, ModelLine> lines = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(home, "model-*.tsv")) {
            for (Path file : files) {
                String text = Files.readString(file);
                // A killed program may have left half a line.
                text.substring(0, text.lastIndexOf('\n') + 1)
                        .lines()
                        .map(ModelFiles::parseLine)
                        .forEach(line -> lines.put(line.id(), line));
            }
        }
        return lines;
    }

    private static ModelLine parseLine(String row) {
        String[] fields = row.split("\t", -1);
        return new ModelLine(
                Long.parseLong(fields[0]),
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]),
                ModelLine.Outcome.valueOf(fields[3]),
                Long.parseLong(fields[4]),
                Long.parseLong(fields[5]),
                longs(fields[6]),
                words(fields[7]));
    }

    void writeLog(Board board, List<Stored.Commit> log) throws IOException {
        Files.write(
                logOf(board),
                log.stream()
                        .map(each -> row(each.id(), each.seed(), each.hash(), joined(each.peeked())))
                        .toList());
    }

    List<Stored.Commit> readLog(Board board) throws IOException {
        return Files.readAllLines(logOf(board)).stream()
                .map(row -> row.split("\t", -1))
                .map(fields -> new Stored.Commit(
                        Long.parseLong(fields[0]),
                        Long.parseLong(fields[1]),
                        Long.parseLong(fields[2]),
                        longs(fields[3]),
                        null))
                .toList();
    }

    private Path logOf(Board board) {
        return home.resolve("model-log-" + board.number() + ".txt");
    }

    static String row(Object... fields) {
        return Stream.of(fields).map(String::valueOf).collect(Collectors.joining("\t"));
    }

    private static String joined(List<?> values) {
        return values.stream().map(String::valueOf).collect(Collectors.joining(";"));
    }

    private static List<String> words(String text) {
        return text.isEmpty() ? List.of() : List.of(text.split(";", -1));
    }

    private static List<Long> longs(String text) {
        return words(text).stream().map(Long::valueOf).toList();
    }
}
