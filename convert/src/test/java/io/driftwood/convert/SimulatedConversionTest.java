package io.driftwood.convert;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.server.disk.DirectoryFormat;
import io.driftwood.server.disk.FileTrees;
import io.driftwood.server.disk.Seal;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.storage.FileFormat;
import io.driftwood.testing.Slow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The release's own simulator loses all power in the middle of a storm. Its disks are converted, with interruptions, and this build
 * must then serve just what the release serves when it starts on the same disks. {@code -Dconversions=N} runs more seeds.
 */
@Slow
class SimulatedConversionTest {
    private static final int SEEDS = Integer.getInteger("conversions", 12);
    private static final int THREADS = 4;

    /** How often each of the rarer things has been met. */
    private final Map<String, Integer> met = new ConcurrentSkipListMap<>();

    private int format;
    private Path scratch = Path.of("");
    private Path release = Path.of("");

    private static final class Interruption extends RuntimeException {}

    @Test
    void itServesWhatTheReleaseWouldHave(@TempDir Path temporary) throws Exception {
        compareWithTheReleaseOf(7, temporary);
    }

    @Test
    void andWhatTheReleaseBeforeWouldHave(@TempDir Path temporary) throws Exception {
        compareWithTheReleaseOf(3, temporary);
    }

    private void compareWithTheReleaseOf(int version, Path temporary) throws Exception {
        format = version;
        scratch = temporary;
        var simulator = new ReleaseSimulator(format, scratch);
        release = simulator.release;
        try (var threads = Executors.newFixedThreadPool(THREADS)) {
            List<Future<?>> runs = new ArrayList<>();
            for (int thread = 0; thread < THREADS; thread++) {
                int[] seeds = IntStream.iterate(1 + thread, seed -> seed <= SEEDS, seed -> seed + THREADS)
                        .toArray();
                runs.add(threads.submit(() -> run(simulator, seeds)));
            }
            for (Future<?> run : runs) {
                try {
                    run.get();
                } catch (ExecutionException e) {
                    throw new AssertionError(e.getCause());
                }
            }
        }
        System.out.println(met);
        for (String rare : List.of("deliveries", "commits", "takes", "interruptions", "forced recoveries"))
            assertTrue(met.getOrDefault(rare, 0) > 0, "no seed has met " + rare + ": " + met);
    }

    private boolean run(ReleaseSimulator simulator, int[] seeds) throws Exception {
        simulator.run("PowerCuts", seeds);
        for (int seed : seeds) {
            try {
                check(scratch.resolve(String.valueOf(seed)), new SeededRandom(seed));
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e, e);
            }
        }
        return true;
    }

    private void check(Path run, SeededRandom random) throws IOException {
        Path top = run.resolve("disks");
        List<Path> directories = list(top);
        Map<Path, Map<String, Integer>> before = new TreeMap<>();
        for (Path directory : directories) before.put(directory, hashes(directory));
        convertWithInterruptions(top, random);
        for (Path directory : directories)
            assertEquals(before.get(directory), hashes(directory.resolve("format-" + format)));
        try (var cluster = new VirtualCluster(directories, random)) {
            List<String> expected = Files.readAllLines(run.resolve("census"));
            List<String> found = cluster.census();
            compare(expected, found);
            assertEquals(
                    beginning(found, "message ").size()
                            - beginning(expected, "message ").size(),
                    cluster.repeats,
                    "just those that were put back are repeats");
        }
        FileTrees.delete(run);
    }

    private void convertWithInterruptions(Path top, SeededRandom random) throws IOException {
        var isFirstBuild = new AtomicBoolean(true);
        Consumer<String> interrupter = change -> {
            assertNoNodeCouldStartOnAPart(top);
            if (change.endsWith("converted") && isFirstBuild.getAndSet(false)) countLooseEnds(top);
            if (random.chance(2)) throw new Interruption();
        };
        Set<String> without = new HashSet<>();
        try (var converter = new Converter(release, _ -> {}, interrupter, ReleaseSimulator.BLOCK_BYTES)) {
            converter.vouchForOneStop();
            while (true) {
                try {
                    InPlaceConversion.run(converter, top, without, () -> "simulated");
                    return;
                } catch (Interruption e) {
                    met.merge("interruptions", 1, Integer::sum);
                } catch (ConversionException e) {
                    // A listed node has gone for good, or had yet to save its first map.
                    String[] parts = String.valueOf(e.getMessage()).split("add --without ", 2);
                    if (parts.length < 2 || !without.addAll(List.of(parts[1].split(",", -1)))) throw e;
                }
            }
        }
    }

    /** A directory is whole in one format, or else it has the guard, at which the nodes of every release stop. */
    private static void assertNoNodeCouldStartOnAPart(Path top) {
        try {
            for (Path directory : list(top)) {
                Set<Integer> versions = DirectoryFormat.versions(directory);
                if (versions.contains(FileFormat.BEING_CONVERTED)) continue;
                if (versions.contains(FileFormat.VERSION)) {
                    Seal seal = Seal.read(directory);
                    assertTrue(seal != null && seal.difference(Seal.measure(directory)) == null, "it is whole");
                } else {
                    assertFalse(list(directory).stream().anyMatch(Files::isDirectory), "nothing has moved yet");
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void countLooseEnds(Path top) {
        try {
            ConversionPlan plan = ConversionPlan.read(CarriedFile.PLAN.read(top.resolve("conversion.plan")));
            met.merge("forced recoveries", plan.founding().map().ancestry().era(), Integer::sum);
            LooseEnds ends = plan.looseEnds();
            met.merge("deliveries", ends.deliveries().size(), Integer::sum);
            met.merge("commits", ends.commits().size(), Integer::sum);
            met.merge("shortcuts", ends.shortcuts().size(), Integer::sum);
            met.merge("takes", ends.takes().size(), Integer::sum);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The only difference is that the release loses a message with the program that took it, and a conversion puts that back. */
    private void compare(List<String> expected, List<String> found) {
        Set<String> all = Set.copyOf(found);
        for (String line : expected) assertTrue(all.contains(line), "the release has " + line);
        for (String line : beginning(found, "root "))
            assertTrue(expected.contains(line) || line.startsWith("root " + DescriptionLoader.TAKEN_MESSAGE), line);
        for (String channel : beginning(expected, "channel ")) {
            String start = "message of " + channel.split(" ", -1)[1] + " ";
            List<String> waiting = beginning(expected, start);
            List<String> now = beginning(found, start);
            assertEquals(waiting, now.subList(Math.max(0, now.size() - waiting.size()), now.size()));
        }
        for (int number = 0; number < 3; number++) {
            String message = " is " + VirtualClient.OWED + " " + number;
            List<String> places =
                    found.stream().filter(line -> line.endsWith(message)).toList();
            assertEquals(1, places.size(), "a message that nobody has had is in " + places);
            if (places.getFirst().startsWith("object")) met.merge("takes under roots", 1, Integer::sum);
        }
        met.merge("objects", expected.size(), Integer::sum);
    }

    private static List<String> beginning(List<String> lines, String start) {
        return lines.stream().filter(line -> line.startsWith(start)).toList();
    }

    static Map<String, Integer> hashes(Path directory) throws IOException {
        Map<String, Integer> hashes = new TreeMap<>();
        if (Files.notExists(directory)) return hashes;
        for (String file : Seal.measure(directory).keySet())
            hashes.put(file, Arrays.hashCode(Files.readAllBytes(directory.resolve(file))));
        return hashes;
    }

    static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry -> !entry.toString().contains("conversion.plan"))
                    .sorted()
                    .toList();
        }
    }
}
