package io.driftwood.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Reader;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S6 and S7: a read that fails is not damage, and a copy that is out of use is kept until it has been replaced. */
class QuarantineTest {
    private final Rig rig = new Rig();

    @Test
    void aCheckpointIsReadInOrderThroughFailures() {
        StoredCheckpoint checkpoint = rig.checkpoint(1, 50);
        CheckpointReader reader = checkpoint.read();
        for (int chunk = 0; chunk < checkpoint.chunks(); ) {
            rig.disk.unreadable = rig.loop.random().nextBoolean();
            rig.loop.run(60_000_000, () -> {});
            var bytes = reader.poll();
            if (bytes != null) assertArrayEquals(Rig.content(1, chunk++), bytes.rest());
            assertNull(reader.damage());
        }
        assertTrue(reader.isDone());
    }

    @Test
    void aReadThatFailsIsReportedForAsLongAsItIsWanted() {
        StoredCheckpoint checkpoint = rig.checkpoint(1, 50);
        RecoveredEntry entry = rig.append(1, 1).getFirst();
        rig.disk.unreadable = true;
        CheckpointReader reader = checkpoint.read();
        rig.settle();
        assertEquals("can't read its disk, and keeps trying: checkpoint-1: Too many open files", rig.storage.trouble());
        reader.close();
        rig.settle();
        assertNull(rig.storage.trouble());

        List<Object> answers = rig.readAll(1, List.of(entry));
        assertEquals(List.of(), answers);
        assertNotNull(rig.storage.trouble());
        rig.disk.unreadable = false;
        rig.settle();
        assertArrayEquals(Rig.content(1, 1), (byte[]) answers.getFirst());
        assertNull(rig.storage.trouble());
    }

    @Test
    void manyGroupsThatKeepManyFilesFitOneRecord() {
        List<String> files =
                IntStream.range(0, 30_000).mapToObj(number -> "log-" + number).toList();
        Quarantine written = new Quarantine();
        for (int group = 0; group < 40; group++) written.add(group, "damaged", files.subList(group, files.size()));
        byte[] bytes = written.encode();
        assertTrue(bytes.length < LogFormat.MAX_PAYLOAD_BYTES / 8);
        Quarantine read = new Quarantine();
        read.decode(Reader.of(bytes));
        for (int group = 0; group < 40; group++) assertEquals(written.of(group), read.of(group));
        assertTrue(read.holds("log-0"));
        read.remove(0);
        assertFalse(read.holds("log-0"));
    }

    @Test
    void aCopyThatIsSetAsideCanStillBeStartedOn() {
        fill();
        rig.storage.group(1).setAside("it is of an old epoch");
        assertEquals(0, rig.storage.group(1).lastIndex());
        assertCopyIsWhole(churn(rig), 1, _ -> {});
    }

    @Test
    void aCopyWithABadCheckpointCanStillBeMended() {
        fill();
        Rig damaged = rig.restart(disk -> flip(disk, "checkpoint-1", 100));
        assertEquals(Set.of(1), damaged.storage.lost().keySet());
        assertCopyIsWhole(churn(damaged), 1, disk -> flip(disk, "checkpoint-1", 100));
    }

    @Test
    void aLogThatNamesNoGroupAnyMoreCanStillBeMended() {
        rig.append(1, 3);
        Rig damaged = rig.restart(disk -> flip(disk, "log-1", 70));
        assertEquals(
                List.of(Quarantine.UNKNOWN_GROUPS), damaged.storage.quarantine().groups());
        Rig mended = startOnKeptFiles(churn(damaged), Quarantine.UNKNOWN_GROUPS, disk -> flip(disk, "log-1", 70));
        assertEquals(3, mended.storage.group(1).lastIndex());
    }

    @Test
    void theFilesGoOnlyWhenTheReplacementIsDurable() {
        fill();
        rig.storage.group(1).setAside("a test");
        rig.settle();
        List<String> kept = requireNonNull(rig.storage.quarantine().of(1)).files();
        rig.storage.group(1).append(1, 1, 0, new Packer().pack(new byte[1], 0, 1));
        rig.storage.releaseQuarantine(1);
        rig.loop.run(200_000_000_000L, () -> {}); // with nothing flushed
        assertTrue(rig.disk.list().containsAll(kept));
        rig.loop.run(200_000_000_000L, rig.storage::flush);
        assertFalse(rig.disk.list().stream().anyMatch(kept::contains), rig.disk.list()::toString);
        assertTrue(rig.restart(_ -> {}).storage.quarantine().isEmpty());
    }

    @Test
    void aReleaseDoesNotCoverACopyThatIsSetAsideAfterIt() {
        fill();
        rig.storage.group(1).setAside("the first");
        rig.storage.group(1).append(1, 1, 0, new Packer().pack(new byte[1], 0, 1));
        rig.storage.releaseQuarantine(1);
        rig.storage.group(1).setAside("the second");
        rig.settle();
        assertNotNull(rig.storage.quarantine().of(1));
    }

    private void fill() {
        rig.append(1, 10);
        rig.checkpoint(1, 10);
        rig.append(1, 30);
    }

    private static void flip(MemoryDisk disk, String file, int at) {
        requireNonNull(disk.files().get(file))[at] ^= 1;
    }

    /** Writes enough to reuse every spare file, waits until the rest are shed, and restarts; three times over. */
    private static Rig churn(Rig start) {
        Rig each = start;
        for (int life = 0; life < 3; life++) {
            for (int round = 0; round < 20; round++) {
                each.append(2, 20);
                each.checkpoint(2, 10);
            }
            each.loop.run(200_000_000_000L, each.storage::flush);
            assertTrue(each.usedBytes() < 40_000, "the rest of the log is still trimmed");
            each = each.restart(_ -> {});
        }
        return each;
    }

    private static void assertCopyIsWhole(Rig rig, int group, Consumer<MemoryDisk> mend) {
        Rig mended = startOnKeptFiles(rig, group, mend);
        assertEquals(40, mended.storage.group(group).lastIndex());
        mended.checkRecovered();
    }

    private static Rig startOnKeptFiles(Rig rig, int group, Consumer<MemoryDisk> mend) {
        List<String> kept = requireNonNull(rig.storage.quarantine().of(group)).files();
        return rig.restart(disk -> {
            disk.files().keySet().retainAll(kept);
            mend.accept(disk);
        });
    }
}
