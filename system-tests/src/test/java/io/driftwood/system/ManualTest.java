package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The documents' links lead somewhere, in a checkout and in a release, and the manual defines the rules that the code cites. */
class ManualTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

    private record Link(Path page, Path target, String anchor) {}

    @Test
    void everyLinkLeadsToAFileAndItsHeading() throws IOException {
        List<Link> broken = new ArrayList<>();
        for (Link link : linksUnder(ROOT)) {
            boolean leadsSomewhere = Files.exists(link.target())
                    && (link.anchor().isEmpty() || anchorsOf(link.target()).contains(link.anchor()));
            if (!leadsSomewhere) broken.add(link);
        }
        assertEquals(List.of(), broken);
    }

    @Test
    void theReleaseHasAllThatItsDocumentsLinkTo() throws IOException {
        List<Path> released = Files.readAllLines(ROOT.resolve("build/release-files.txt")).stream()
                .map(ROOT::resolve)
                .toList();
        Set<Path> missing = new TreeSet<>();
        for (Path each : released) {
            for (Link link : linksUnder(each))
                if (released.stream().noneMatch(link.target()::startsWith)) missing.add(link.target());
        }
        assertEquals(Set.of(), missing);
    }

    @Test
    void theContentsListEveryPage() throws IOException {
        Path contents = ROOT.resolve("docs/README.md");
        Set<Path> unlisted = new TreeSet<>(filesUnder(ROOT.resolve("docs"), ".md"));
        for (Link link : linksUnder(contents)) unlisted.remove(link.target());
        assertEquals(Set.of(contents), unlisted);
    }

    @Test
    void everyRuleThatTheCodeCitesIsDefinedOnce() throws IOException {
        Set<String> defined = new TreeSet<>();
        for (Path page : filesUnder(ROOT.resolve("docs/internals"), ".md")) {
            for (String rule : matches("(?m)^- \\*\\*([A-Z]\\d+)\\.\\*\\*", Files.readString(page)))
                assertTrue(defined.add(rule), rule + " is defined twice");
        }
        Set<String> undefined = new TreeSet<>();
        for (Path source : filesUnder(ROOT, ".java")) {
            // The outside check numbers its promises in its own way, and tests have data that looks like rules.
            if (!ROOT.relativize(source).toString().contains("/src/main/")) continue;
            // No rule begins with C, since C1 and C2 are the JVM's compilers.
            for (String rule : matches("\\b([ABD-Z]\\d{1,2})\\b", Files.readString(source)))
                if (!defined.contains(rule)) undefined.add(rule + " in " + source.getFileName());
        }
        assertEquals(Set.of(), undefined, "Define each in docs/internals");
    }

    private static List<Link> linksUnder(Path path) throws IOException {
        List<Link> links = new ArrayList<>();
        for (Path page : filesUnder(path, ".md")) {
            for (String address : matches("]\\((?!https?:)([^)\\s]+)\\)", proseOf(page))) {
                String[] parts = address.split("#", -1);
                Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
                links.add(new Link(page, target.normalize(), parts.length > 1 ? parts[1] : ""));
            }
        }
        return links;
    }

    /** The anchors that GitHub makes from a page's headings. */
    private static List<String> anchorsOf(Path page) throws IOException {
        return matches("(?m)^#+ (.*)$", proseOf(page)).stream()
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("]\\([^)]*\\)|[^\\w\\- ]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String proseOf(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?s)```.*?```", "");
    }

    /** This never enters what builds and clusters write, since other tests may be changing that. */
    private static List<Path> filesUnder(Path path, String suffix) throws IOException {
        if (!Files.isDirectory(path)) return path.toString().endsWith(suffix) ? List.of(path) : List.of();
        List<Path> files = new ArrayList<>();
        try (Stream<Path> children = Files.list(path)) {
            for (Path child : children.toList())
                if (!child.getFileName().toString().matches("\\..*|target|dist"))
                    files.addAll(filesUnder(child, suffix));
        }
        return files;
    }

    private static List<String> matches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
