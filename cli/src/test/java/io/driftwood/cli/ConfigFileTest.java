package io.driftwood.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.server.ServerSettings;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A node's settings as people type them: each form is read as it was meant, or refused with its cause. */
class ConfigFileTest {
    private static final List<String> SEEDS = List.of("a:1", "b:2", "c:3");

    private final Path top;
    private final Path data;
    private final List<String> warnings = new ArrayList<>();

    ConfigFileTest(@TempDir Path top) {
        this.top = top;
        data = top.resolve("data");
    }

    /** A whole file, in which these lines take the place of those for that setting. */
    private String file(String name, String lines) {
        Stream<String> usual = Stream.of("cluster = c", "seeds = a:1,b:2,c:3", "host = rack1", "data = " + data);
        return String.join(
                        "\n", usual.filter(line -> !line.startsWith(name + " ")).toList()) + "\n" + lines + "\n";
    }

    private ServerSettings read(byte[] bytes, String... flags) throws IOException {
        var command = new NodeCommand();
        Path file = Files.write(top.resolve("node.conf"), bytes);
        Main.commandLine(command)
                .parseArgs(Stream.concat(Stream.of("--config=" + file), Stream.of(flags))
                        .toArray(String[]::new));
        return command.withConfig(warnings::add).settings();
    }

    private ServerSettings read(String name, String lines, String... flags) throws IOException {
        return read(file(name, lines).getBytes(UTF_8), flags);
    }

    private static void refused(String cause, Executable reading) {
        String said = String.valueOf(
                assertThrows(RuntimeException.class, reading, cause).getMessage());
        assertTrue(said.contains(cause), said);
    }

    private static Path withData(Path directory) throws IOException {
        Files.createFile(Files.createDirectories(directory).resolve("record-starts-0"));
        return directory;
    }

    @Test
    void commentsQuotesAndSpacesAreNoPartOfAValue() throws IOException {
        for (String form : List.of(
                "N = V   # shelf 2",
                "N = V #shelf",
                "N = V# shelf",
                "N = V\t# it's \"new\" = good",
                "N = V ; shelf",
                "N = V // shelf",
                "N = V;",
                "N = V,",
                "N = \"V\"",
                "N = 'V'",
                "N = \"V\" # a \"note\"",
                "N=\"V\";",
                "N = \u201CV\u201D",
                "N = \u2018V\u2019",
                "N = \u201EV\u201C",
                "N\u00A0=\u00A0V\u00A0",
                "N = \u200BV",
                "N: V",
                "N V",
                "\t N\t=\tV \t",
                "--N=V",
                "N = \\\n   V",
                "N = V # see C:\\users\\me\\\ncluster = c",
                "; N = old\n// N = older\n! N = oldest\nN = V",
                "N = V\nN = V")) {
            assertEquals(
                    "rack1",
                    read("host", form.replace("N", "host").replace("V", "rack1"))
                            .node()
                            .site()
                            .host(),
                    form);
            assertEquals(
                    data,
                    read("data", form.replace("N", "data").replace("V", "" + data))
                            .data(),
                    form);
            String memory = form.replace("N", "memory").replace("V", "300m");
            assertEquals(300 << 20, read("memory", memory).node().memoryLimitBytes(), form);
            String seeds = form.replace("N", "seeds").replace("V", "a:1,b:2,c:3");
            assertEquals(SEEDS, read("seeds", seeds).node().seeds(), form);
        }
        assertEquals(List.of(), warnings);
    }

    @Test
    void aCommentNeitherJoinsALabelNorSwallowsTheNextLine() throws IOException {
        for (String mark : List.of(";", "//"))
            assertEquals(
                    "box1",
                    read("host", "memory = 256m " + mark + " see D:\\ops\\\nhost = box1")
                            .node()
                            .site()
                            .host());
        for (String label :
                List.of("box1#first", "box1;first node", "box1;1st node", "box2## first node", "dc#east hall"))
            refused("in quotes", () -> read("host", "host = " + label));
        assertEquals(SEEDS, read("seeds", "seeds = a:1; b:2; \\\n  c:3").node().seeds());
    }

    @Test
    void aLabelKeepsWhatTellsItFromOthers() throws IOException {
        for (String label : List.of("rack#1", "rack #1", "rack 1", "zone=a", "eu/west;1", "O'Hare 2", "Göteborg"))
            assertEquals(
                    label,
                    read("host", "host = " + label + "  # a note").node().site().host());
        assertEquals("a # b", read("host", "host = \"a # b\"").node().site().host());
    }

    @Test
    void seedsMayBeListedInAnyUsualWay() throws IOException {
        for (String list : List.of(
                "a:1, b:2, c:3",
                "a:1 b:2 c:3",
                "a:1;b:2;c:3",
                "a:1; b:2; c:3",
                "a:1 ; b:2 ; c:3 ; all three",
                "\"a:1\"; \"b:2\"; \"c:3\"",
                "'a:1';'b:2';'c:3'; # three",
                "\u201Ca:1\u201D ; b:2 ; c:3",
                "a:1; ; b:2;; c:3",
                "\"a:1,b:2,c:3\" ; d:4 was retired",
                "a:1,b:2,c:3 # d:4",
                "a:1,b:2,c:3 ; rack1",
                "c@a:1,b:2,c:3",
                "a:1,,b:2,c:3,",
                "[a:1, b:2, c:3]",
                "[\"a:1\", \"b:2\", \"c:3\"]",
                "'a:1', 'b:2', 'c:3' # three",
                "a:1,\\\n  b:2,\\\n  c:3",
                "a:1\nseeds = b:2\nseeds = c:3"))
            assertEquals(SEEDS, read("seeds", "seeds = " + list).node().seeds(), list);
        assertEquals(
                List.of("[::1]:1", "[::2]:2"),
                read("seeds", "seeds = [::1]:1, [::2]:2").node().seeds());
        assertEquals(
                SEEDS,
                read("", "", "--seeds", "a:1, b:2", "--seeds=c:3\r").node().seeds());
    }

    @Test
    void whatMayBeEitherASeedOrACommentIsRefusedWithBothCorrections() {
        refused(
                "write `a:1,b:2 # \"c:3\"`, and if not, `a:1,b:2,c:3`",
                () -> read("seeds", "seeds = \"a:1,b:2\"; \"c:3\""));
        refused("`a:1,b:PORT,c:3`", () -> read("seeds", "seeds = a:1; b; c:3"));
        refused("`a:1,b:PORT,c:3`", () -> read("seeds", "seeds = a:1;b,c:3"));
        refused("`a:1,b:2,10.0.0.3:PORT,d:4`", () -> read("seeds", "seeds = a:1, b:2; 10.0.0.3, d:4"));
        refused("`a:1,b:2,10.0.0.3:PORT`", () -> read("seeds", "seeds = a:1; b:2; 10.0.0.3"));
        refused("two clusters are named, 'c' and 'd'", () -> read("seeds", "seeds = d@a:1,b:2,c:3"));
    }

    @Test
    void aNewNodeThatListensBeyondLoopbackMustBeGivenItsHost() throws IOException {
        String beyond = "listen = 0.0.0.0:7400\nadvertise = a:1\ninsecure = true";
        refused("needs --host", () -> read("host", beyond));
        withData(data);
        refused("needs --host", () -> read("host", beyond));
        assertEquals("rack1", read("", beyond).node().site().host());
        assertFalse(read("host", "listen = 127.0.0.1:7400").node().site().host().isEmpty());
    }

    @Test
    void namesAndSwitchesMayBeSpeltInOtherWays() throws IOException {
        assertEquals(2, read("", "Shards_Per_Node = 2").node().directory().shardsPerNode());
        for (String on : List.of("true", "TRUE", "yes", "on", "1 # trusted"))
            assertTrue(read("", "insecure = " + on).insecure());
        for (String off : List.of("false", "no", "Off", "0"))
            assertFalse(read("", "insecure = " + off).insecure());
        assertEquals(
                600_000,
                read("", "lease = 30s .. 10m").node().directory().lease().maxMs());
        assertEquals(
                Path.of(System.getProperty("user.home"), "no-such"),
                read("data", "data = ~/no-such").data());
    }

    @Test
    void theFileMayComeFromAnyEditorThatWritesUtf8() throws IOException {
        String text = file("", "# Göteborg");
        var stored = new StringWriter();
        var properties = new Properties();
        properties.load(new StringReader(text));
        properties.store(stored, "as Java writes it");
        for (String saved : List.of(
                "\uFEFF" + text,
                "\uFEFF# a title\n" + text,
                text.replace("\n", "\r\n"),
                text.replace("\n", "\r"),
                text.strip(),
                text + "\u00A0\n\n",
                stored.toString())) assertEquals(read("", ""), read(saved.getBytes(UTF_8)), saved);
        for (var other : List.of(UTF_16, UTF_16LE, ISO_8859_1))
            refused("Save it as UTF-8", () -> read(text.getBytes(other)));
        refused("Save it as UTF-8", () -> read(file("", "").getBytes(UTF_16LE)));
    }

    @Test
    void whatIsUnclearIsRefusedWithItsCause() {
        refused("quotes must be a pair", () -> read("host", "host = \"rack1"));
        refused("quotes must be a pair", () -> read("data", "data = \"/mnt\"/data"));
        refused("variables are not expanded", () -> read("host", "host = $(hostname)"));
        refused("variables are not expanded", () -> read("data", "data = ${HOME}/data"));
        refused("one setting on a line", () -> read("data", "data == /mnt"));
        refused("one setting on a line", () -> read("host", "host = a memory = 1g"));
        refused("one setting on a line", () -> read("host", "host = a memory=1g"));
        refused("backslash", () -> read("data", "data = C:\\new"));
        refused("backslash", () -> read("data", "data = C:\\users"));
        refused("`data = `: the path is empty", () -> read("data", "data ="));
        refused("it has no value", () -> read("host", "host = # to do"));
        refused("needs a unit", () -> read("", "memory = 6144"));
        refused("`grace = 30`", () -> read("", "grace = 30"));
        refused("true or false", () -> read("", "insecure = maybe"));
        refused("no host's name", () -> read("seeds", "seeds = http://a:1"));
        refused("no host's name", () -> read("seeds", "seeds = a:1:1"));
        refused("not one address", () -> read("", "listen = a:1, b:2"));
        refused("'[node]'", () -> read("", "[node]"));
        refused("'help'", () -> read("", "help = true"));
        refused("the path is empty", () -> read("", "", "--data", ""));
        refused("control character", () -> read("", "", "--data", data + "\r"));
        refused("begins with a quote", () -> read("", "", "--data=\"" + data + "\""));
    }

    @Test
    void theLastOfTwoLinesCountsAndTheLogSaysSo() throws IOException {
        assertEquals("rack2", read("", "host = rack2").node().site().host());
        assertTrue(warnings.toString().contains("sets host more than once"), warnings.toString());
    }

    @Test
    void aNodeGoesOnWithDataThatItKeepsInAMisreadDirectory() throws IOException {
        for (String typed : List.of(data + "   # the fast disk", data + " # ssd/nvme", data + ";", data + "/$HOME")) {
            assertEquals(
                    withData(Path.of(typed)), read("data", "data = " + typed).data());
            assertTrue(warnings.getLast().contains("as an earlier release read"));
        }
    }

    @Test
    void andStartsOnNeitherIfBothHaveData() throws IOException {
        withData(data);
        withData(Path.of(data + " # fast"));
        refused("data both in", () -> read("data", "data = " + data + " # fast"));
    }

    @Test
    void andDoesNotStartEmptyOnceTheLineHasBeenTidied() throws IOException {
        Path misread = withData(Path.of(data + " # fast"));
        refused("<" + misread + "> has a node's", () -> read("", ""));
        refused("<" + misread + "> has a node's", () -> read("data", "", "--data", data.toString()));
        Files.move(misread, data);
        assertEquals(data, read("", "").data());
    }

    @Test
    void norBecauseOfASecondLine() throws IOException {
        withData(data);
        refused("<" + data + "> has a node's", () -> read("", "data = " + top.resolve("other")));
    }

    @Test
    void anotherNodesDirectoryBesideItIsNoObstacle() throws IOException {
        withData(top.resolve("data2"));
        withData(top.resolve("data.old"));
        assertEquals(data, read("", "").data());
    }

    @Test
    void roomThatCouldNotHoldOneObjectIsRefused() throws IOException {
        refused("memory must be at least 2.0 MiB", () -> read("memory", "memory = 6 b"));
        refused("shard-cap must be at least 2.0 MiB", () -> read("shard-cap", "shard-cap = 1k"));
        assertEquals(
                2 << 20, read("shard-cap", "shard-cap = 2m").node().directory().shardCapBytes());
    }
}
