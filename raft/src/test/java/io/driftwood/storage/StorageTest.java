package io.driftwood.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator module's {@code StorageCrashTest} covers crashes and failing disks. */
class StorageTest {
    private final Rig rig = new Rig();
    private final Storage storage = rig.storage;

    @Test
    void largeChunksThatAnotherThreadPacksGoIntoSparePages() {
        rig.append(1, 1);
        CheckpointWriter writer = storage.group(1).beginCheckpoint(1, 1, new byte[0]);
        byte[] large = new byte[16 * Rig.TINY.pageBytes()];
        new SplittableRandom(1).nextBytes(large);
        long before = rig.disk.allocatedBytes;
        for (int chunk = 0; chunk < 50; chunk++) {
            writer.pages().add(new Packer().pack(large, 0, large.length));
            writer.flush();
            rig.settle();
        }
        long allocated = rig.disk.allocatedBytes - before;
        assertTrue(allocated < 2L * large.length, allocated + " bytes of new pages");
    }

    @Test
    void groupsShareOneSync() {
        rig.settle();
        long syncs = storage.syncs();
        for (int group = 1; group <= 5; group++)
            storage.group(group).append(1, 1, 0, new Packer().pack(new byte[10], 0, 10));
        assertTrue(storage.durable() < storage.position());
        rig.settle();
        assertEquals(storage.position(), storage.durable());
        assertEquals(syncs + 1, storage.syncs());
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-20270109", "log-3", "checkpoint-1", "log-99999999999999999"})
    void anotherProgramsFileWithANameLikeOursIsLeftAlone(String name) {
        byte[] text = "rotated at midnight\n".repeat(9).getBytes(StandardCharsets.UTF_8);
        rig.append(1, 1);
        Rig next = rig.restart(disk -> disk.files().put(name, text.clone()));
        for (int round = 0; round < 3; round++) {
            next.append(1, 50);
            next.checkpoint(1, 3);
        }
        assertArrayEquals(text, next.disk.files().get(name));
        Rig last = next.restart(_ -> {});
        assertEquals(151, last.storage.group(1).lastIndex());
        last.checkRecovered();
    }

    @Test
    void thereIsNoRoomUntilTheDiskCatchesUp() {
        GroupLog log = storage.group(1);
        while (storage.hasRoom()) log.append(log.lastIndex() + 1, 1, 0, new Packer().pack(new byte[100], 0, 100));
        assertTrue(log.lastIndex() * 100 <= Rig.TINY.pendingBytes());
        rig.settle();
        assertTrue(storage.hasRoom());
    }

    @Test
    void aFileThatALargeEntryHasStretchedDoesNotKeepTheRoomOfTheLog() {
        SteppedLoop loop = new SteppedLoop(0);
        Storage small = Storage.open(new MemoryDisk(loop), loop, Rig.TINY.withDiskBytes(128 << 10));
        GroupLog log = small.group(1);
        byte[] bytes = new byte[40 << 10];
        Arrays.fill(bytes, (byte) 1);
        while (small.log().headSequence() < 3) {
            log.append(1, 1, 0, new Packer().pack(bytes, 0, small.log().headSequence() == 1 ? bytes.length : 100));
            log.resetTo(null);
            small.budget().review(new DiskBudget.Needs(0, 0, 0, 0, 0));
            loop.run(100_000_000, small::flush);
        }
        assertTrue(small.budget().disk().bytes(MeteredDisk.Use.LOG) > bytes.length, "its file is in use again");

        for (int review = 0; review < 20; review++) {
            small.budget().review(new DiskBudget.Needs(0, 0, 0, 100 << 10, 0));
            small.endOversizedSegment();
            loop.run(100_000_000, small::flush);
        }
        assertTrue(small.hasRoom());
    }

    @Test
    void aBacklogIsReadManyPagesAtATime() {
        List<RecoveredEntry> entries = rig.append(1, 200);
        List<Object> read = rig.readAll(1, entries);
        for (int i = 0; i < entries.size(); i++) assertArrayEquals(Rig.content(1, i + 1), (byte[]) read.get(i));
        assertTrue(rig.disk.reads < entries.size() / 4, () -> rig.disk.reads + " reads");
    }

    @Test
    void theGroupThatIsLeastBehindIsReadFirst() {
        List<Integer> served = new ArrayList<>();
        List<List<RecoveredEntry>> backlogs = List.of(rig.append(1, 50), rig.append(2, 50));
        for (int i = 0; i < 100; i++) {
            int group = 1 + i % 2;
            RecoveredEntry entry = backlogs.get(group - 1).get(i / 2);
            storage.group(group).read(entry.handle(), entry.length(), new EntryCallback() {
                @Override
                public void read(Packed bytes) {
                    assertArrayEquals(
                            Rig.content(group, entry.index()),
                            new Packer().unpack(bytes).rest());
                    served.add(group);
                }

                @Override
                public void damaged(String why) {
                    throw new AssertionError(why);
                }

                @Override
                public void trimmed() {
                    throw new AssertionError("trimmed");
                }
            });
        }
        rig.settle();
        assertEquals(List.of(49, 50, 100), List.of(served.lastIndexOf(2), served.indexOf(1), served.size()));
    }

    @Test
    void anEntryLargerThanASegmentSurvives() {
        byte[] large = new byte[4 << 20];
        large[large.length - 1] = 9;
        storage.group(1).append(1, 3, 255, new Packer().pack(large, 0, large.length));
        rig.append(1, 2);
        Rig next = rig.restart(_ -> {});
        RecoveredEntry entry = next.storage.group(1).takeRecovered().getFirst();
        assertEquals(new RecoveredEntry(1, 3, 255, entry.handle(), large.length), entry);
        assertArrayEquals(large, (byte[]) next.read(1, entry));
    }

    @Test
    void diskUseIsBoundedAndSparesAreShed() {
        for (int round = 0; round < 200; round++) {
            rig.append(1, 20);
            rig.checkpoint(1, 10);
            assertTrue(rig.usedBytes() < 20_000, () -> rig.disk.list().toString());
        }
        rig.loop.run(200_000_000_000L, storage::flush);
        assertEquals(
                6,
                rig.disk.list().size(),
                () -> "a segment, a checkpoint, and the records of the head and the end, twice each: "
                        + rig.disk.list());
    }

    @Test
    void groupsThatCheckpointInTurnShareOneSpareFile() {
        for (int round = 0; round < 30; round++) {
            rig.append(1 + round % 3, 1);
            rig.checkpoint(1 + round % 3, 100);
        }
        assertEquals(
                4,
                rig.disk.list().stream()
                        .filter(file -> file.startsWith("checkpoint-"))
                        .count(),
                () -> rig.disk.list().toString());
        rig.restart(_ -> {}).checkRecovered();
    }

    @Test
    void namesTheGroupThatHoldsUpTrimming() {
        RecoveredEntry held = rig.append(1, 1).getFirst();
        rig.append(2, 100);
        rig.checkpoint(2, 1);
        assertSame(storage.group(1), storage.oldestGroup());
        assertTrue(storage.logBytes() > 5L * Rig.TINY.segmentBytes());
        assertInstanceOf(byte[].class, rig.read(1, held));

        rig.checkpoint(1, 1);
        assertNull(storage.oldestGroup());
        assertEquals("the entry has been trimmed from the log", rig.read(1, held));
    }

    @Test
    void aReaderKeepsAReplacedCheckpoint() {
        rig.append(1, 1);
        StoredCheckpoint old = rig.checkpoint(1, 50);
        CheckpointReader reader = old.read();
        for (int i = 0; i < 5; i++) {
            rig.append(1, 1);
            rig.checkpoint(1, 50);
        }
        rig.checkChunks(1, old, reader);
    }

    @Test
    void rotWhileRunningIsReportedToReaders() {
        StoredCheckpoint checkpoint = rig.checkpoint(1, 50);
        RecoveredEntry entry = rig.append(1, 1).getFirst();
        requireNonNull(rig.disk.files().get("log-1"))[(int) entry.handle() + 20] ^= 1;
        requireNonNull(rig.disk.files().get("checkpoint-1"))[3000] ^= 1;

        assertEquals("log-1 is corrupt at byte " + (int) entry.handle(), rig.read(1, entry));
        try (CheckpointReader reader = checkpoint.read()) {
            rig.loop.run(1_000_000_000, () -> {
                while (reader.poll() != null) {}
            });
            assertNotNull(reader.damage());
            assertFalse(reader.isDone());
        }
    }

    @Test
    void aBadCheckpointLosesOnlyItsGroup() {
        rig.checkpoint(1, 10);
        rig.append(2, 3);
        Rig next = rig.restart(disk -> disk.files().remove("checkpoint-1"));
        assertEquals(Set.of(1), next.storage.lost().keySet());
        assertEquals(
                List.of(0L, 3L),
                next.storage.groups().stream().map(GroupLog::lastIndex).toList());
        assertNull(next.storage.group(1).checkpoint());
        next.settle();
        assertEquals(Set.of(), next.restart(_ -> {}).storage.lost().keySet());
    }

    @Test
    void aMissingSegmentIsNoticedEvenIfItHeldAllOfAGroupsEntries() {
        rig.append(1, 1);
        rig.append(2, 50);
        rig.checkpoint(2, 1);
        assertEquals(
                Set.of(1),
                rig.restart(disk -> disk.files().remove("log-1")).storage.lost().keySet());
    }

    @Test
    void everyFlippedByteIsHarmlessOrReported() {
        storage.putRecord("identity", new byte[] {1, 2, 3}, () -> {});
        rig.append(1, 10);
        rig.checkpoint(1, 5);
        rig.append(1, 10);
        rig.append(2, 15);
        for (String file : rig.disk.list()) {
            for (int i = 0; i < rig.disk.size(file); i++) {
                int at = i;
                Rig next = rig.restart(disk -> requireNonNull(disk.files().get(file))[at] ^= 0x10);
                Set<Integer> lost = next.storage.lost().keySet();
                next.checkRecovered();
                assertTrue(lost.contains(1) || next.storage.group(1).lastIndex() == 20, file + " at " + at);
                assertTrue(lost.contains(2) || next.storage.group(2).lastIndex() >= 14, file + " at " + at);
                boolean isReported = lost.contains(2) || next.storage.hasLostItsEnd();
                assertTrue(isReported || next.storage.group(2).lastIndex() == 15, file + " at " + at);
                assertArrayEquals(new byte[] {1, 2, 3}, next.storage.record("identity"));
            }
        }
    }

    @Test
    void anotherVersionsFilesAreRefused() {
        storage.putRecord("identity", new byte[1], () -> {});
        rig.checkpoint(1, 1);
        for (String file : rig.disk.list()) {
            var refusal = assertThrows(
                    StorageException.class,
                    () -> rig.restart(disk -> {
                        byte[] bytes = requireNonNull(disk.files().get(file));
                        Bytes.putI32(bytes, 4, 99);
                        Bytes.putI32(bytes, 8, new FileFormat().checksum(ByteBuffer.wrap(bytes), 0, 8, 0));
                    }));
            assertTrue(requireNonNull(refusal.getMessage()).contains(file + " is in format 99"));
        }
    }
}
