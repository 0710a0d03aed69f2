package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.sun.source.tree.AnnotationTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.SourcePositions;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;

/** The rules of style that a machine can check. Formatting is Spotless's. */
class StyleTest {
    private static final int MAX_FILE_LINES = 599;
    private static final int MAX_METHOD_LINES = 70;

    private static final Pattern ENUM_ORDER = Pattern.compile("\\bordinal\\b|(\\b[A-Z]\\w*\\.|[^.])\\bvalues\\(\\)");
    private static final Pattern BYTES =
            Pattern.compile("\\b(Reader|Writer|Bytes)\\b|\\b(u8|u16|i32|i64|(get|put)(Int|Long))\\(|\\(byte\\)");

    private final Set<String> faults = new TreeSet<>();

    private static List<Path> sources() throws IOException {
        List<Path> sources = new ArrayList<>();
        try (Stream<Path> modules = Files.list(Path.of(".."))) {
            for (Path source : modules.map(module -> module.resolve("src"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(source)) {
                    files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
                }
            }
        }
        assertFalse(sources.isEmpty());
        return sources;
    }

    @Test
    void filesAreShortAndPackagesSayWhatTheyAreFor() throws IOException {
        for (Path file : sources()) {
            int lines = Files.readAllLines(file).size();
            if (lines > MAX_FILE_LINES) faults.add(file + " has " + lines + " lines");
            Path info = file.resolveSibling("package-info.java");
            if (file.toString().contains("/src/main/") && !Files.exists(info)) faults.add(info + " is missing");
        }
        assertEquals(Set.of(), faults);
    }

    @Test
    void methodsAreShortSuppressNoWarningAndEncodeNoEnumByItsOrder() throws IOException {
        var compiler = ToolProvider.getSystemJavaCompiler();
        try (var files = compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8)) {
            var task = (JavacTask)
                    compiler.getTask(null, files, null, null, null, files.getJavaFileObjectsFromPaths(sources()));
            for (var unit : task.parse()) check(unit, Trees.instance(task).getSourcePositions());
        }
        assertEquals(Set.of(), faults);
    }

    private void check(CompilationUnitTree unit, SourcePositions positions) {
        String file = unit.getSourceFile().getName();
        new TreeScanner<Void, Void>() {
            @Override
            public Void visitMethod(MethodTree method, Void unused) {
                if (method.getBody() == null) return super.visitMethod(method, null);
                long first = unit.getLineMap().getLineNumber(positions.getStartPosition(unit, method.getBody()));
                long lines = unit.getLineMap().getLineNumber(positions.getEndPosition(unit, method)) - first + 1;
                String text = method.toString();
                if (file.contains("/src/main/")
                        && ENUM_ORDER.matcher(text).find()
                        && BYTES.matcher(text).find())
                    faults.add(file + ": " + method.getName()
                            + " handles bytes, so it must use an enum's code and not its order");
                if (lines > MAX_METHOD_LINES) faults.add(file + ": " + method.getName() + " has " + lines + " lines");
                return super.visitMethod(method, null);
            }

            @Override
            public Void visitAnnotation(AnnotationTree annotation, Void unused) {
                if (annotation.getAnnotationType().toString().equals("SuppressWarnings"))
                    faults.add(file + " suppresses a warning");
                return super.visitAnnotation(annotation, null);
            }
        }.scan(unit, null);
    }
}
