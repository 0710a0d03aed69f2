package io.driftwood.convert;

import static io.driftwood.convert.SimulatedConversionTest.hashes;
import static io.driftwood.convert.SimulatedConversionTest.list;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.server.disk.FileTrees;
import io.driftwood.server.disk.Seal;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.testing.Slow;
import io.driftwood.wire.ClusterMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An operator interrupts, repeats and undoes the steps of a conversion of three nodes, and loses disks on the way. */
@Slow
@Execution(ExecutionMode.CONCURRENT)
class ConversionStepsTest {
    /** The release's simulator gives it three nodes. */
    private static final int SEED = 4;

    private static final List<String> NODES = List.of("n1", "n2", "n3");
    private static final Set<String> NONE = Set.of();
    private static final Set<String> FIRST = Set.of("n1:7000");

    private static Path scratch = Path.of("");
    private static Path release = Path.of("");

    private Consumer<String> onChange = _ -> {};
    private final Converter converter =
            new Converter(release, _ -> {}, change -> onChange.accept(change), ReleaseSimulator.BLOCK_BYTES);
    private final Path top = snapshot(scratch.resolve("disks"));
    private final Path surveys = newDirectory();

    private interface Work {
        void run() throws IOException;
    }

    @BeforeAll
    static void stopTheRelease(@TempDir Path temporary) throws Exception {
        scratch = temporary;
        var simulator = new ReleaseSimulator(7, scratch, "QuietStop");
        release = simulator.release;
        simulator.run("QuietStop", SEED);
        assertEquals(NODES.size(), list(scratch.resolve("disks")).size());
    }

    @AfterEach
    void close() throws IOException {
        converter.close();
    }

    @Test
    void afterAnyChangeItCanBeRepeated() throws IOException {
        for (Path moment : momentsOf(() -> convert(top, NONE))) {
            convert(moment, NONE);
            convert(moment, NONE);
            assertIsOneNewCluster(moment);
        }
    }

    @Test
    void afterAnyChangeItCanBeUndone() throws IOException {
        for (Path moment : momentsOf(() -> {
            convert(top, NONE);
            undo(top, NONE);
            applyEverywhere(surveyAndPlan());
            for (String node : NODES) undo(top.resolve(node), NONE);
        })) {
            undo(moment, NONE);
            undo(moment, NONE);
            assertIsAsBefore(moment, NODES);
        }
    }

    @Test
    void afterAnyChangeALostDiskIsLeftOutOrTheOperatorIsSentBack() throws IOException {
        Path sentBack = top;
        for (Path moment : momentsOf(() -> convert(top, NONE))) {
            FileTrees.delete(moment.resolve("n1"));
            try {
                convert(moment, FIRST);
                assertIsOneNewCluster(moment);
            } catch (ConversionException e) {
                assertTrue(String.valueOf(e.getMessage()).contains("convert undo"), e::getMessage);
                undo(moment, NONE);
                assertIsAsBefore(moment, List.of("n2", "n3"));
                sentBack = moment;
            }
        }
        convert(sentBack, FIRST);
        assertServes(sentBack);
    }

    @Test
    void withADamagedDirectoryItCanBeRepeatedOrUndoneToo() throws IOException {
        for (Path file : list(top.resolve("n1")))
            if (file.getFileName().toString().startsWith("log-")) Files.delete(file);
        Map<String, Integer> damaged = hashes(top.resolve("n1"));
        for (Path moment : momentsOf(() -> convert(top, FIRST))) {
            convert(moment, FIRST);
            assertEquals(Map.of(), hashes(moment.resolve("n1")));
            undo(moment, NONE);
            assertEquals(damaged, hashes(moment.resolve("n1")));
            assertIsAsBefore(moment, List.of("n2", "n3"));
        }
        assertServes(top);
    }

    @Test
    void applySucceedsOnlyIfTheDirectoryHasThatPlan() throws IOException {
        Path first = surveyAndPlan();
        Path second = plan(NONE);
        for (String node : List.of("n2", "n3")) converter.apply(top.resolve(node), second);
        for (Path moment : momentsOf(() -> converter.apply(top.resolve("n1"), first))) {
            try {
                converter.apply(moment.resolve("n1"), second);
                assertIsOneNewCluster(moment);
            } catch (ConversionException e) {
                assertTrue(String.valueOf(e.getMessage()).contains("not by this plan"), e::getMessage);
                converter.apply(moment.resolve("n1"), first);
            }
        }
        assertRefused(() -> converter.apply(top.resolve("n1"), second), "convert undo");
    }

    @Test
    void aNodeThatIsLeftOutIsGivenNoShardThoughItWasSurveyed() throws IOException {
        surveyAndPlan();
        FileTrees.delete(top.resolve("n1"));
        applyEverywhere(plan(FIRST));
        assertServes(top);
    }

    @Test
    void eachShardIsConvertedOnSeveralDisks() throws IOException {
        ConversionPlan plan = ConversionPlan.read(CarriedFile.PLAN.read(surveyAndPlan()));
        for (var shard : plan.founding().map().shards()) {
            long disks = plan.shares().stream()
                    .flatMap(share -> share.chosen().stream())
                    .filter(chosen -> chosen.shard() == shard.id())
                    .count();
            assertTrue(disks >= 2, "shard " + shard.id() + " is on " + disks);
        }
    }

    @Test
    void aCopyDoesNotStandInForAMissingNode() throws IOException {
        // This is what the release leaves in a copy that it has been started on.
        Files.createFile(top.resolve("n2/copied"));
        assertRefused(() -> convert(top, FIRST), "n2:7000 was put back from a copy");
        surveyAndPlan();
        assertRefused(() -> plan(FIRST), "n2:7000 was put back from a copy");
    }

    @Test
    void noDirectoryGoesBackUnlessAllCanOrTheRestAreNamed() throws IOException {
        convert(top, NONE);
        FileTrees.delete(top.resolve("n3/format-7"));
        assertEquals(List.of(), momentsOf(() -> {
            assertRefused(() -> undo(top, NONE), "add --without n3:7000");
            assertRefused(() -> undo(top.resolve("n3"), NONE), "can't go back");
        }));
        for (Path moment : momentsOf(() -> undo(top, Set.of("n3:7000")))) {
            undo(moment, Set.of("n3:7000"));
            assertIsAsBefore(moment, List.of("n1", "n2"));
            assertEquals(Map.of(), hashes(moment.resolve("n3")));
        }
    }

    @Test
    void oldFilesThatWerePartlyDeletedAreNoticedWithoutASeal() throws IOException {
        for (String node : NODES) Files.deleteIfExists(top.resolve(node).resolve(Seal.FILE));
        convert(top, NONE);
        for (String file : Seal.measure(top.resolve("n3/format-7")).keySet()) {
            Path cluster = snapshot(top);
            Files.delete(cluster.resolve("n3/format-7").resolve(file));
            assertRefused(() -> undo(cluster, NONE), "add --without n3:7000");
        }
    }

    @Test
    void goingBackTakesEveryLoopsReserveAway() throws IOException {
        convert(top, NONE);
        Path reserve = Files.createFile(top.resolve("n1/reserve@2"));
        undo(top, NONE);
        assertTrue(Files.notExists(reserve));
    }

    @Test
    void aConvertedDirectoryRefusesAnotherNode() throws IOException {
        convert(top, NONE);
        Files.move(top.resolve("n1"), top.resolve("n4"));
        String said = String.valueOf(
                assertThrows(IllegalArgumentException.class, () -> census(top)).getMessage());
        assertTrue(said.contains("belongs to the node at n1:7000"), said);
    }

    @Test
    void aReplyThatOnlyLooksLikeATakesMakesNoMessage() throws IOException {
        Path plan = surveyAndPlan();
        assertEquals(
                List.of(),
                ConversionPlan.read(CarriedFile.PLAN.read(plan)).looseEnds().takes());
        applyEverywhere(plan);
        assertServes(top);
    }

    private void convert(Path cluster, Set<String> without) throws IOException {
        InPlaceConversion.run(converter, cluster, without, () -> "simulated");
    }

    private void undo(Path cluster, Set<String> without) throws IOException {
        InPlaceConversion.undo(converter, cluster, without);
    }

    private Path surveyAndPlan() throws IOException {
        for (String node : NODES) converter.survey(top.resolve(node), surveys.resolve(node));
        return plan(NONE);
    }

    private Path plan(Set<String> without) throws IOException {
        Path plan = newDirectory().resolve("plan");
        converter.plan(surveys, without, "simulated", plan);
        return plan;
    }

    private void applyEverywhere(Path plan) throws IOException {
        for (Path data : list(top)) converter.apply(data, plan);
    }

    /** The directories as an interruption would have left them, after each change that this makes. */
    private List<Path> momentsOf(Work work) throws IOException {
        List<Path> moments = new ArrayList<>();
        onChange = _ -> moments.add(snapshot(top));
        work.run();
        onChange = _ -> {};
        return moments;
    }

    /** Links will do, since a conversion never writes to a file that it has finished. */
    private static Path snapshot(Path from) {
        Path to = newDirectory();
        try (Stream<Path> all = Files.walk(from)) {
            for (Path each : all.toList()) {
                Path copy = to.resolve(from.relativize(each));
                if (Files.isDirectory(each)) Files.createDirectories(copy);
                else if (each.endsWith("lock") || each.endsWith("in-use")) Files.createFile(copy);
                else Files.createLink(copy, each);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return to;
    }

    private static Path newDirectory() {
        return assertDoesNotThrow(() -> Files.createTempDirectory(scratch, "step"));
    }

    private static List<String> census(Path cluster) throws IOException {
        try (var nodes = new VirtualCluster(list(cluster), new SeededRandom(SEED))) {
            return nodes.census();
        }
    }

    private static void assertServes(Path cluster) throws IOException {
        List<String> census = census(cluster);
        assertTrue(census.stream().anyMatch(line -> line.matches("object .* is 1 42")), census::toString);
    }

    private static void assertIsOneNewCluster(Path cluster) throws IOException {
        Set<Long> ids = new HashSet<>();
        for (Path data : list(cluster)) {
            assertNull(requireNonNull(Seal.read(data)).difference(Seal.measure(data)));
            try (var directory = new NodeDirectory(data, _ -> {})) {
                ClusterMap map = requireNonNull(directory.owner()).map();
                ids.add(map.cluster());
                assertEquals(
                        list(cluster).size(),
                        map.nodes().stream()
                                .filter(node -> map.membersOn(node.id()) > 0)
                                .count());
            }
        }
        assertEquals(1, ids.size());
    }

    private static void assertIsAsBefore(Path cluster, List<String> nodes) throws IOException {
        for (String node : nodes)
            assertEquals(hashes(scratch.resolve("disks").resolve(node)), hashes(cluster.resolve(node)));
    }

    private static void assertRefused(Executable step, String why) {
        String said =
                String.valueOf(assertThrows(ConversionException.class, step).getMessage());
        assertTrue(said.contains(why), said);
    }
}
