package io.driftwood.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S12. A log that lacks a durable batch never passes for a whole one. {@code StorageCrashTest} shows that no crash looks like that. */
class LostEndTest {
    private static final byte[] LARGE = "x".repeat(500).getBytes(StandardCharsets.US_ASCII);

    private final Rig rig = new Rig();
    private int putBack;

    /** Again and again, so that the last batch is sometimes large, the first of a segment, or in a file that is reused. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void anyLossOfTheLastBatchesIsMadeGoodOrNoticed(int batches) {
        for (int round = 1; round <= 60; round++) {
            if (round % 20 == 0) rig.checkpoint(1, 1);
            Map<String, byte[]> before = rig.disk.copy(rig.loop).files();
            long handle = rig.append(1, batches).getFirst().handle();
            String name = requireNonNull(rig.storage.log().segment(Segment.sequenceOf(handle)))
                    .file();
            int at = Segment.offsetOf(handle);
            byte[] bytes = requireNonNull(rig.disk.files().get(name));
            byte[] changed = bytes.clone();
            changed[at] ^= 1;
            List<byte[]> versions = List.of(
                    Arrays.copyOf(bytes, at),
                    Arrays.copyOf(Arrays.copyOf(bytes, at), bytes.length),
                    changed,
                    before.getOrDefault(name, new byte[0]));
            for (byte[] version : versions)
                checkWithEachRecordLost(disk -> disk.files().put(name, version.clone()));
            checkWithEachRecordLost(disk -> disk.files().remove(name));
            assertFalse(rig.restart(_ -> {}).storage.hasLostItsEnd());
        }
        assertEquals(batches == 1, putBack > 0);
    }

    private void checkWithEachRecordLost(Consumer<MemoryDisk> damage) {
        check(damage);
        check(damage.andThen(LostEndTest::loseTheRecord));
        for (String file : EndRecord.FILES) {
            check(damage.andThen(disk -> disk.files().remove(file)));
            check(damage.andThen(disk -> Arrays.fill(requireNonNull(disk.files().get(file)), (byte) 0)));
        }
    }

    private void check(Consumer<MemoryDisk> damage) {
        Rig next = rig.restart(damage);
        if (next.storage.hasLostItsEnd() || next.storage.lost().containsKey(1)) return;
        putBack++;
        assertEquals(rig.storage.group(1).lastIndex(), next.storage.group(1).lastIndex());
        next.checkRecovered();
        // The segment must have it by the time that its copy is written over.
        next.append(1, 2);
        Rig last = next.restart(_ -> {});
        assertEquals(rig.storage.group(1).lastIndex() + 2, last.storage.group(1).lastIndex());
        last.checkRecovered();
    }

    private static void loseTheRecord(MemoryDisk disk) {
        disk.files().keySet().removeAll(EndRecord.FILES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void aBatchIsNotDurableBeforeItsEndIsRecorded(int bytes) {
        rig.append(1, 1);
        byte[] log = requireNonNull(rig.disk.files().get("log-1")).clone();
        byte[] entry = new byte[bytes];
        Arrays.fill(entry, (byte) 1);
        long durable = rig.storage.durable();
        rig.storage.group(1).append(2, 1, 0, new Packer().pack(entry, 0, bytes));
        while (rig.storage.durable() == durable) rig.loop.run(10_000, rig.storage::flush);
        Storage found = rig.restart(disk -> disk.files().put("log-1", log)).storage;
        assertTrue(found.hasLostItsEnd() || found.group(1).lastIndex() == 2);
    }

    /** Large batches follow each other closely, so that one is being written while the one before it is recorded. */
    @Test
    void theLossOfADurableBatchIsNoticedWhileOthersAreOnTheirWay() {
        rig.append(1, 1);
        GroupLog log = rig.storage.group(1);
        var handles = new TreeSet<Long>();
        for (int step = 0; step < 300; step++) {
            // The record is first quicker than a batch, then as quick, and then slower.
            rig.disk.endLatencyNs = 50_000L << (2 * (step / 100));
            if (step % 3 == 0)
                handles.add(log.append(log.lastIndex() + 1, 1, 0, new Packer().pack(LARGE, 0, LARGE.length)));
            rig.loop.run(70_000, rig.storage::flush);
            assertFalse(rig.restart(_ -> {}).storage.hasLostItsEnd());
            Long last = handles.lower(rig.storage.durable());
            if (last == null) continue;
            for (String lost : List.of("nothing", EndRecord.FILES.get(0), EndRecord.FILES.get(1)))
                assertTrue(rig.restart(cutAt(last).andThen(disk -> disk.files().remove(lost)))
                        .storage
                        .hasLostItsEnd());
        }
    }

    private Consumer<MemoryDisk> cutAt(long position) {
        return disk -> {
            for (Segment segment : rig.storage.log().segments()) {
                if (segment.sequence() > Segment.sequenceOf(position))
                    disk.files().remove(segment.file());
                if (segment.sequence() == Segment.sequenceOf(position))
                    disk.files()
                            .computeIfPresent(
                                    segment.file(), (_, bytes) -> Arrays.copyOf(bytes, Segment.offsetOf(position)));
            }
        };
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFileOfTheRecordThatIsLostUnderARunningLogIsReplaced(int index) {
        rig.append(1, 3);
        rig.disk.files().remove(EndRecord.FILES.get(index));
        assertFalse(rig.restart(_ -> {}).storage.hadWholeEndRecord());
        rig.append(1, 1);
        rig.storage.scrub(0);
        rig.settle();
        Storage found = rig.restart(_ -> {}).storage;
        assertTrue(found.hadWholeEndRecord() && !found.hasLostItsEnd());
    }

    @Test
    void aLargeBatchIsWrittenOnce() {
        rig.append(1, 1);
        rig.storage.group(1).append(2, 1, 0, new Packer().pack(LARGE, 0, LARGE.length));
        rig.settle();
        for (String file : EndRecord.FILES) assertTrue(rig.disk.size(file) < LARGE.length, file);
    }

    @Test
    void theLossIsRememberedUntilEveryGroupHasNotedIt() {
        for (int group = 1; group <= 40; group++) rig.append(group, 1);
        Rig next = rig.restart(LostEndTest::loseTheRecord);
        next.storage.inOneBatch(() -> next.storage.groups().forEach(group -> group.setState(new byte[1])));
        while (next.storage.durable() < next.storage.position()) {
            next.loop.run(50_000, next.storage::flush);
            Storage found = next.restart(_ -> {}).storage;
            assertTrue(found.hasLostItsEnd() || found.groups().stream().allMatch(group -> group.state().length == 1));
        }
    }
}
