package io.driftwood.node;

import static io.driftwood.node.GoldenScripts.GOLDEN;
import static io.driftwood.node.GoldenScripts.script;
import static io.driftwood.node.TestCluster.MS;
import static io.driftwood.node.TestCluster.SEEDS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.shard.Shard;
import io.driftwood.storage.StorageException;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.VersionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The data directories in golden/disk: the current version's give the right answers, and the others are refused. */
class GoldenDiskTest {
    /** Every operation is used twice: before the last checkpoint, and in the log after it. */
    private static final List<String> HALVES = List.of("checkpointed", "logged");

    private static final int VERSION = currentVersion();

    /** In the last release's protocol. The one after it may still change. */
    private static final Path CURRENT = sample(VERSION, VersionRange.SPOKEN.oldest());

    /** The formats that releases have had. */
    private static final List<Integer> RELEASED = List.of(2, 3, 7);

    private static int currentVersion() {
        try (TestCluster cluster = TestCluster.of(3)) {
            byte[] file = cluster.files("n1").firstEntry().getValue();
            return ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(4);
        }
    }

    private static Path sample(int version) {
        return GOLDEN.resolve("disk").resolve("v" + version);
    }

    private static Path sample(int version, int protocol) {
        return protocol == VersionRange.FIRST
                ? sample(version)
                : GOLDEN.resolve("disk").resolve("v" + version + "-protocol-" + protocol);
    }

    /** Only tools/golden sets the property. */
    @BeforeAll
    static void writeIfAskedAndMissing() throws IOException {
        if (System.getProperty("golden") != null && !Files.exists(CURRENT)) write();
    }

    @Test
    void theCurrentVersionGivesTheAnswersThatItGaveWhenItWasWritten() throws IOException {
        assertTrue(Files.exists(CURRENT), CURRENT + " is missing: run tools/golden");
        replay(CURRENT, VersionRange.SPOKEN);
    }

    /** No node runs in those protocols any more, but a backup or an idle shard may have their entries and checkpoints. */
    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void soDoesWhatWasWrittenInAnEarlierProtocol(int protocol) throws IOException {
        replay(sample(8, protocol), new VersionRange(protocol, VersionRange.SPOKEN.newest()));
    }

    /** T7: until then, a salvage may lose an object that migrated under the first protocol. */
    @Test
    void finishingItsUpgradeWaitsUntilEveryMigrantHasItsId() throws IOException {
        try (TestCluster cluster = new TestCluster(2)) {
            cluster.versions = new VersionRange(VersionRange.FIRST, VersionRange.SPOKEN.newest());
            for (String node : SEEDS) cluster.giveFiles(node, read(sample(8), node));
            SEEDS.forEach(cluster::start);
            for (var program : cluster.awaitSettled(3).programs())
                cluster.command(AdminCommand.EVICT, "" + program.id());
            cluster.await(
                    "the switch",
                    () -> cluster.command(AdminCommand.FINISH_UPGRADE, "")
                            .text()
                            .contains("is in force"));
            for (var entry : cluster.node("n1").map().shards()) {
                List<Integer> completed = cluster.nodes().stream()
                        .map(node -> node.shard(entry.id()))
                        .filter(Objects::nonNull)
                        .map(Shard::completedProtocol)
                        .toList();
                assertTrue(completed.contains(VersionRange.SPOKEN.newest()), completed::toString);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"9, 0.1.0", "10, 0.2.0"})
    void aClusterThatIsStillOnAnEarlierProtocolIsToldWhatToDoAndLeftAlone(int protocol, String release)
            throws IOException {
        try (TestCluster cluster = new TestCluster(2)) {
            cluster.giveFiles("n1", read(sample(8, protocol), "n1"));
            String why = String.valueOf(assertThrows(IllegalArgumentException.class, () -> cluster.start("n1"))
                    .getMessage());
            assertTrue(why.contains("release " + release) && why.contains("finish-upgrade"), why);
            cluster.run(1000 * MS);
            assertEquals(asText(read(sample(8, protocol), "n1")), asText(cluster.files("n1")));
        }
    }

    private static void replay(Path sample, VersionRange spoken) throws IOException {
        try (TestCluster cluster = new TestCluster(2)) {
            cluster.versions = spoken;
            for (String node : SEEDS) cluster.giveFiles(node, read(sample, node));
            SEEDS.forEach(cluster::start);
            cluster.awaitSettled(3);
            for (String half : HALVES) new Conversation(cluster).play(Files.readString(sample.resolve(half + ".txt")));
        }
    }

    @Test
    void everyEarlierVersionIsRefusedAndLeftAlone() throws IOException {
        for (int version : RELEASED) {
            try (TestCluster cluster = new TestCluster(2)) {
                cluster.giveFiles("n1", read(sample(version), "n1"));
                String why = String.valueOf(assertThrows(StorageException.class, () -> cluster.start("n1"))
                        .getMessage());
                assertTrue(why.contains("format " + version) && why.contains("format " + VERSION), why);
                assertTrue(why.contains("driftwood convert"), why);
                cluster.run(1000 * MS);
                assertEquals(asText(read(sample(version), "n1")), asText(cluster.files("n1")));
            }
        }
    }

    private static Map<String, byte[]> read(Path sample, String node) throws IOException {
        Map<String, byte[]> files = new TreeMap<>();
        try (Stream<Path> paths = Files.list(sample.resolve(node))) {
            for (Path path : paths.toList()) files.put(path.getFileName().toString(), Files.readAllBytes(path));
        }
        return files;
    }

    private static Map<String, String> asText(Map<String, byte[]> files) {
        Map<String, String> texts = new TreeMap<>();
        files.forEach((name, bytes) -> texts.put(name, new String(bytes, ISO_8859_1)));
        return texts;
    }

    private static void write() throws IOException {
        int protocol = VersionRange.SPOKEN.oldest();
        try (TestCluster cluster = TestCluster.of(3, new VersionRange(protocol, protocol))) {
            Conversation program = GoldenScripts.join(cluster);
            var checkpointed = GoldenScripts.operate(program, HALVES.get(0), 0);
            GoldenScripts.causeCheckpoint(cluster, program);
            var logged = GoldenScripts.operate(program, HALVES.get(1), 100);
            cluster.run(1000 * MS);
            for (String node : SEEDS) {
                assertTrue(isInCheckpoint(cluster.files(node), HALVES.get(0)), "the first half is in a checkpoint");
                assertFalse(isInCheckpoint(cluster.files(node), HALVES.get(1)), "the second half must be replayed");
            }

            for (String node : SEEDS) {
                Path directory = Files.createDirectories(CURRENT.resolve(node));
                for (var file : cluster.files(node).entrySet())
                    Files.write(directory.resolve(file.getKey()), file.getValue());
            }
            String version = "version-" + cluster.node("n1").map().protocol();
            writeQuestions(HALVES.get(0), checkpointed, version, "join", "state", "operations");
            writeQuestions(HALVES.get(1), logged, version, "join", "state", "operations", "redeem");
        }
    }

    private static boolean isInCheckpoint(Map<String, byte[]> files, String text) {
        // Packing puts a byte of its own before every eight.
        Pattern packed = Pattern.compile(String.join(".?", text.split("", -1)), Pattern.DOTALL);
        return asText(files).entrySet().stream()
                .anyMatch(file -> file.getKey().startsWith("checkpoint")
                        && packed.matcher(file.getValue()).find());
    }

    /** A sample keeps its own copy of the scripts, so that they can grow without it. */
    private static void writeQuestions(String half, Map<String, String> variables, String... scripts)
            throws IOException {
        StringBuilder text = new StringBuilder("# What these directories must answer. Written by tools/golden.\n\n");
        new TreeMap<>(variables).forEach((name, value) -> text.append("let " + name + " " + value + "\n"));
        for (String name : scripts) text.append('\n').append(script(name));
        Files.writeString(CURRENT.resolve(half + ".txt"), text);
    }
}
