package io.driftwood.build;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.cli.Main;
import io.driftwood.node.ServerNode;
import io.driftwood.testing.Slow;
import io.driftwood.wire.MessageType;
import io.microraft.RaftNode;
import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prelinked code is held to what the JVM makes of the same classes. */
class PrelinkerTest {
    @TempDir
    Path directory = Path.of("");

    @Test
    void everyShapeOfCallSiteGivesWhatItGaveBefore() throws Exception {
        Path jar = prelinkedCopyOf(Samples.class);
        try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
            var samples = (Supplier<?>)
                    loader.loadClass(Samples.class.getName()).getConstructor().newInstance();
            assertEquals(new Samples().get(), samples.get());
        }
    }

    /** A seed's trace has every call, frame and line of the logs, so nearly any difference would show. */
    @Test
    @Slow
    void theProtocolHasNothingLeftToLinkAndRunsExactlyAsBefore() throws Exception {
        String plain = System.getProperty("java.class.path");
        List<String> prelinked = new ArrayList<>();
        for (Class<?> member : List.of(MessageType.class, ServerNode.class, RaftNode.class)) {
            Path jar = prelinkedCopyOf(member);
            assertNothingToLink(jar);
            prelinked.add(jar.toString());
        }
        prelinked.add(plain);
        for (int seed = 1; seed <= 3; seed++)
            assertEquals(
                    -1, Files.mismatch(trace(plain, seed), trace(String.join(File.pathSeparator, prelinked), seed)));
    }

    private Path prelinkedCopyOf(Class<?> member) throws Exception {
        Path from = Path.of(
                member.getProtectionDomain().getCodeSource().getLocation().toURI());
        Path jar = directory.resolve(member.getSimpleName() + ".jar");
        if (Files.isRegularFile(from)) Files.copy(from, jar);
        else
            ToolProvider.findFirst("jar")
                    .orElseThrow()
                    .run(System.out, System.err, "cf", jar.toString(), "-C", from.toString(), ".");
        Prelinker.main(new String[] {jar.toString()});
        return jar;
    }

    private static void assertNothingToLink(Path jar) throws IOException {
        try (FileSystem files = FileSystems.newFileSystem(jar);
                Stream<Path> entries = Files.walk(files.getPath("/"))) {
            for (Path entry :
                    entries.filter(path -> path.toString().endsWith(".class")).toList())
                assertFalse(
                        ClassFile.of().parse(entry).methods().stream()
                                .flatMap(method -> method.code().stream())
                                .flatMap(code -> code.elementStream())
                                .anyMatch(element -> element instanceof InvokeDynamicInstruction),
                        entry.toString());
        }
    }

    private Path trace(String classPath, int seed) throws Exception {
        Path out = Files.createTempFile(directory, "trace", ".txt");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../cli/src/main/resources/command.options"));
        command.addAll(List.of("-cp", classPath, Main.class.getName()));
        command.addAll(List.of("simulate", "--seed", String.valueOf(seed), "--trace", "--frames"));
        Process simulator = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .redirectOutput(out.toFile())
                .start();
        assertEquals(0, simulator.waitFor());
        List<String> lines = Files.readAllLines(out);
        assertTrue(lines.size() > 1000);
        return Files.write(out, lines.subList(0, lines.size() - 1)); // the last says how long it took
    }
}
