package io.driftwood.convert;

import io.driftwood.server.disk.FileTrees;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Reader;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/** An earlier release, with a reader that has been compiled against it. Each reading is a process, which only reads. */
final class Release implements AutoCloseable {
    private static final int REFUSED = 3;

    private static final List<String> JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");

    /** The reader has found that a directory is damaged. Any other failure says nothing about the directory. */
    static final class Unreadable extends Exception {
        Unreadable(String why) {
            super(why);
        }
    }

    interface Frames {
        void take(Reader frame) throws IOException;
    }

    final ReleasedFormat format;
    final Path jars;
    private final Path scratch;
    private final int blockBytes;

    private Release(ReleasedFormat format, Path jars, Path scratch, int blockBytes) {
        this.format = format;
        this.jars = jars;
        this.scratch = scratch;
        this.blockBytes = blockBytes;
    }

    /**
     * @param given where the operator says that it is, or null to build it from this checkout's history
     * @param blockBytes that of the disks which it is to read
     */
    static Release open(int version, @Nullable Path given, int blockBytes, Consumer<String> progress)
            throws IOException {
        ReleasedFormat format = ReleasedFormat.of(version);
        Path scratch = Files.createTempDirectory("driftwood-convert");
        try {
            Path jars =
                    given == null ? ReleaseJars.fromHistory(version, progress) : ReleaseJars.in(given, format, scratch);
            var release = new Release(format, jars, scratch, blockBytes);
            release.compile();
            return release;
        } catch (IOException | RuntimeException e) {
            FileTrees.delete(scratch);
            throw e;
        }
    }

    private void compile() throws IOException {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        if (compiler == null) throw new ConversionException("convert needs a JDK, and this Java has no compiler");
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", scratch.toString(), "-cp", classPath()));
        for (String source : format.sources()) {
            Path file = scratch.resolve(Path.of(source).getFileName() + ".java");
            try (InputStream text = Release.class.getResourceAsStream("/readers/" + source + ".java")) {
                Files.copy(Objects.requireNonNull(text), file);
            }
            arguments.add(file.toString());
        }
        var errors = new ByteArrayOutputStream();
        if (compiler.run(null, errors, errors, arguments.toArray(String[]::new)) != 0)
            throw new ConversionException(jars + " is not the release at commit " + format.commit() + ":\n"
                    + errors.toString(StandardCharsets.UTF_8).strip());
    }

    private String classPath() throws IOException {
        try (Stream<Path> files = Files.list(jars)) {
            Stream<String> each = files.map(Path::toString).filter(file -> file.endsWith(".jar"));
            return String.join(
                    File.pathSeparator,
                    Stream.concat(Stream.of(scratch.toString()), each.sorted()).toList());
        }
    }

    /** The bytes of a {@link Survey}. */
    byte[] survey(Path directory) throws IOException, Unreadable {
        List<byte[]> frames = new ArrayList<>();
        read(directory, List.of(), frame -> frames.add(frame.rest()));
        return frames.getFirst();
    }

    /** Hands over the descriptions of these shards, one after the other. */
    void read(Path directory, List<Integer> shards, Frames taker) throws IOException, Unreadable {
        Path errors = Files.createTempFile(scratch, "errors", ".txt");
        List<String> arguments = new ArrayList<>(List.of(directory.toString(), String.valueOf(blockBytes)));
        shards.forEach(shard -> arguments.add(String.valueOf(shard)));
        Process process = java("io.driftwood.shard.ReaderMain", arguments)
                .redirectError(errors.toFile())
                .start();
        try (InputStream in = process.getInputStream()) {
            for (byte[] frame = nextFrame(in); frame != null; frame = nextFrame(in)) taker.take(Reader.of(frame));
            int code = ReleaseJars.exitCode(process);
            List<String> said = Files.readAllLines(errors);
            if (code == REFUSED) throw new Unreadable(said.getLast());
            if (code != 0)
                throw new ConversionException("the earlier release ended with code " + code + " while it read "
                        + directory + ", which is as it was:\n" + String.join("\n", said));
        } finally {
            process.destroyForcibly();
        }
    }

    /** Null at the end. A frame that is cut short is dropped, and the exit code then says why. */
    private static byte @Nullable [] nextFrame(InputStream in) throws IOException {
        byte[] length = in.readNBytes(Integer.BYTES);
        if (length.length < Integer.BYTES) return null;
        byte[] frame = in.readNBytes(Bytes.i32(length, 0));
        return frame.length == Bytes.i32(length, 0) ? frame : null;
    }

    /** Runs one of the release's own commands. Returns what it said if it failed, and otherwise null. */
    @Nullable
    String failureOf(List<String> command) throws IOException {
        Process process =
                java("io.driftwood.cli.Main", command).redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return ReleaseJars.exitCode(process) == 0 ? null : said.strip().replace("driftwood: ", "");
    }

    ProcessBuilder java(String main, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(List.of("-cp", classPath(), main));
        command.addAll(arguments);
        return new ProcessBuilder(command);
    }

    @Override
    public void close() throws IOException {
        FileTrees.delete(scratch);
    }
}
