package io.driftwood.system;

import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The journal, the manual and the tests agree on which bugs are open. */
class KnownIssuesTest {
    private static final Path ROOT = Path.of("..");
    private static final Path BUGS = ROOT.resolve("journal/bugs");
    private static final Path LIST = ROOT.resolve("docs/reference/known-issues.md");
    private static final String ENTRY = "(?m)^- \\*\\*\\[[\\w-]+]\\(\\.\\./\\.\\./journal/bugs/([\\w-]+)\\.md\\)";

    @Test
    void theIndexHasEveryBug() throws IOException {
        assertEquals(bugsThatSay(""), matches("(?m)^\\| \\[([\\w-]+)]", Files.readString(BUGS.resolve("README.md"))));
    }

    @Test
    void theIndexSaysWhichAreOpen() throws IOException {
        String index = Files.readString(BUGS.resolve("README.md"));
        assertEquals(open(), matches("(?m)^\\| \\[([\\w-]+)].*\\| \\*\\*open\\*\\* \\|$", index));
    }

    @Test
    void theManualHasJustThoseThatAreOpen() throws IOException {
        assertEquals(open(), matches(ENTRY, Files.readString(LIST)));
    }

    @Test
    void theReadmeHasJustThoseThatLoseDataAnswerWronglyCrashOrHang() throws IOException {
        String page = Files.readString(LIST);
        assertEquals(
                matches(ENTRY, page.substring(0, page.indexOf("## Calls fail"))),
                matches("journal/bugs/([\\w-]+)\\.md", Files.readString(ROOT.resolve("README.md"))));
    }

    @Test
    void theGuaranteesNameNoBugThatHasBeenFixed() throws IOException {
        String page = Files.readString(ROOT.resolve("docs/guarantees.md"));
        Set<String> named = matches("\\[([\\w-]+)]\\(reference/known-issues\\.md#", page);
        named.removeAll(open());
        assertEquals(Set.of(), named);
    }

    @Test
    void eachOfThoseHasATestThatIsExpectedToFail() throws IOException {
        Set<String> marked = new TreeSet<>();
        for (Path module : filesIn(ROOT)) {
            Path tests = module.resolve("src/test/java");
            if (!Files.isDirectory(tests) || module.endsWith("testing")) continue;
            try (Stream<Path> files = Files.walk(tests)) {
                for (Path file : files.filter(Files::isRegularFile).toList())
                    marked.addAll(matches("@KnownBug\\(\"([\\w-]+)\"\\)", Files.readString(file)));
            }
        }
        for (Path file : filesIn(ROOT.resolve("python/tests")))
            if (file.toString().endsWith(".py"))
                marked.addAll(matches("xfail\\(reason=\"([\\w-]+)\".*strict=True", Files.readString(file)));
        assertEquals(open(), marked);
    }

    private static Set<String> open() throws IOException {
        return bugsThatSay("**Status.** Open");
    }

    private static Set<String> bugsThatSay(String text) throws IOException {
        Set<String> ids = new TreeSet<>();
        for (Path file : filesIn(BUGS)) {
            String id = file.getFileName().toString().replace(".md", "");
            if (!id.equals("README") && Files.readString(file).contains(text)) ids.add(id);
        }
        return ids;
    }

    private static List<Path> filesIn(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    private static Set<String> matches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .collect(toCollection(TreeSet::new));
    }
}
