package io.driftwood.client.typed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.typed.TypeRegistry.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Versions of one record are declared, lost, put back and vouched for, in any order. */
class TypeLinesTest {
    /** Before the loss, each version has the first so many of these fields. */
    private static final String FIELDS = "abcd";

    private List<Entry> registry = new ArrayList<>();
    private int recoveries;

    /** A version that may have written its fields into the objects of a line. */
    private record Use(int line, Entry record) {}

    private final List<Use> uses = new ArrayList<>();

    private static Entry version(String letters) {
        List<String> fields = letters.chars().mapToObj(c -> "long " + (char) c).toList();
        return new Entry("Parcel", false, fields.size(), fields);
    }

    private boolean declare(String letters, int word) {
        Entry record = version(letters);
        List<Entry> wanted = new ArrayList<>(registry);
        try {
            new TypeLines(wanted, recoveries, word).declareRecord(record);
        } catch (DeclarationException refused) {
            return false;
        }
        registry = wanted;
        for (int line : TypeLines.linesOf(registry, record.name()))
            if (registry.get(line).lists(record)) uses.add(new Use(line, record));
        return true;
    }

    private void loseAllBut(List<Entry> kept) {
        registry = TypeRegistry.skipLostLines(kept, 600);
        recoveries++;
    }

    /** The interface's own line may be what was lost. */
    @Test
    void aRecordFromBeforeALossBecomesOneOfSeveralOnlyOnceThatIsVouchedFor() {
        List<Entry> entries = TypeRegistry.skipLostLines(List.of(new Entry("Fee", false, 0, List.of())), 1);
        List<String> records = List.of("Fee", "Toll");

        assertThrows(
                DeclarationException.class, () -> new TypeLines(entries, 1, 0).checkMayGainRecords("Fee", records));
        new TypeLines(entries, 1, 0).checkMayGainRecords("Charge", records);
        new TypeLines(entries, 1, 1).checkMayGainRecords("Fee", records);
    }

    @Test
    void noTwoVersionsGiveOneFieldOfAnObjectTwoNames() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            List<List<Entry>> readings = declareAndLose(random);
            String latest = FIELDS.substring(
                    0, readings.get(readings.size() - 1).get(0).fields().size());
            for (int step = 0; step < 10; step++) {
                String letters = FIELDS.substring(0, 1 + random.nextInt(4)) + (random.nextBoolean() ? "" : "x");
                switch (random.nextInt(5)) {
                    case 0 -> declare(latest, 1);
                    case 1 -> TypeRegistry.putBack(registry, readings.get(random.nextInt(readings.size())));
                    default -> declare(letters, 0);
                }
            }
            for (Use one : uses)
                for (Use other : uses)
                    assertTrue(one.line != other.line || one.record.agreesWith(other.record), "seed " + seed);
        }
    }

    @Test
    void versionsThatNeverConflictedReadEveryLineOnceItIsVouchedFor() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            List<List<Entry>> readings = declareAndLose(random);
            List<Entry> remembered = readings.get(1 + random.nextInt(readings.size() - 1));
            declare(FIELDS.substring(0, 1 + random.nextInt(4)), 0);
            if (random.nextBoolean()) TypeRegistry.putBack(registry, remembered);
            assertTrue(declare(FIELDS, 1));
            TypeRegistry.putBack(registry, remembered);
            for (int size = remembered.get(0).original(); size <= FIELDS.length(); size++) {
                String letters = FIELDS.substring(0, size);
                assertTrue(declare(letters, 0), "seed " + seed);
                for (int line : TypeLines.linesOf(registry, "Parcel"))
                    assertTrue(registry.get(line).lists(version(letters)), "seed " + seed);
            }
        }
    }

    /** Returns what the registry has been, from empty on. It goes back to one of those. */
    private List<List<Entry>> declareAndLose(Random random) {
        registry = new ArrayList<>();
        recoveries = 0;
        uses.clear();
        List<List<Entry>> readings = new ArrayList<>(List.of(List.of()));
        for (int size = 1 + random.nextInt(2); size <= FIELDS.length(); size += 1 + random.nextInt(3)) {
            assertTrue(declare(FIELDS.substring(0, size), 0));
            readings.add(List.copyOf(registry));
        }
        loseAllBut(readings.get(random.nextInt(readings.size())));
        return readings;
    }

    @Test
    void aFieldThatIsBackInOneLineIsNotReplacedInAnother() {
        loseAllBut(List.of());
        assertTrue(declare("a", 0));
        TypeRegistry.putBack(registry, List.of(version("ab")));
        assertFalse(declare("ax", 0));
    }

    @Test
    void anOlderEnumIsLetInByItsOwnLine() {
        List<Entry> lost = new ArrayList<>();
        new TypeLines(lost, 0, 0).declareEnum("enum Mode", List.of("SEA"));
        loseAllBut(List.of());
        TypeLines lines = new TypeLines(registry, 1, 0);
        lines.declareEnum("enum Mode", List.of("SEA", "RAIL"));
        TypeRegistry.putBack(registry, lost);

        List<Entry> before = List.copyOf(registry);
        lines.declareEnum("enum Mode", List.of("SEA"));
        assertEquals(before, registry);
        assertThrows(DeclarationException.class, () -> lines.declareEnum("enum Mode", List.of("RAIL")));
        assertThrows(DeclarationException.class, () -> lines.declareEnum("enum Mode", List.of("SEA", "AIR")));
    }
}
