package io.driftwood.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackerTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Packer packer = new Packer();

    private byte[] sparse(int length) {
        byte[] bytes = new byte[length];
        int zerosInTen = random.nextInt(11);
        for (int i = 0; i < length; i++) if (random.nextInt(10) >= zerosInTen) bytes[i] = (byte) random.nextInt(256);
        return bytes;
    }

    @Test
    void theFormatIsAsDocumented() {
        byte[] bytes = HexFormat.of().parseHex("0100008000000000" + "0000000000000000" + "00000000000000ff" + "0007");
        assertEquals(
                "1a000000" + "090080" + "0180" + "ff" + "0007",
                HexFormat.of().formatHex(packer.pack(bytes, 0, bytes.length).copyOfStored()));
    }

    @Test
    void allComesBackAndNothingGrows() {
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = sparse(random.nextInt(round % 1000 == 0 ? 400_000 : 100));
            int offset = random.nextInt(bytes.length / 4 + 1);
            Packed stored = packer.pack(bytes, offset, bytes.length - offset);
            assertTrue(stored.storedBytes() <= bytes.length - offset);
            Writer frame = new Writer();
            stored.write(frame);
            byte[] back =
                    packer.unpack(new Packed().read(Reader.of(frame.toArray()))).rest();
            assertArrayEquals(Arrays.copyOfRange(bytes, offset, bytes.length), back);
        }
    }

    @Test
    void bytesThatEndTooSoonOrTooLateAreMalformed() {
        byte[] packed = packer.pack(
                        new byte[] {1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 3}, 0, 25)
                .copyOfStored();
        for (int length = 0; length < packed.length + 20; length++) {
            byte[] other = Arrays.copyOf(packed, length);
            // As many bytes as were packed would be those bytes themselves.
            if (length != packed.length && length != 25)
                assertThrows(
                        MalformedException.class,
                        () -> new Packed().wrap(other, 0, other.length, 25).check());
        }
    }

    @Test
    void whateverAPeerSendsIsRefusedOrCanBeUnpacked() {
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = sparse(random.nextInt(200));
            Writer out = new Writer();
            packer.pack(bytes, 0, bytes.length).write(out);
            byte[] frame = out.toArray();
            frame[random.nextInt(frame.length)] = (byte) random.nextInt(256);
            Packed taken = new Packed();
            try {
                taken.read(Reader.of(frame));
            } catch (MalformedException e) {
                refused++;
                continue;
            }
            assertEquals(taken.unpackedBytes(), packer.unpack(taken).remaining());
        }
        assertTrue(refused > 1000 && refused < 19_000, refused + " were refused");
    }

    /** A packed record is shorter than its reader takes it to be, which matters at the end of what is durable. */
    @Test
    void packedEntriesAreReadBackAtAnyTime() {
        Rig rig = new Rig();
        List<byte[]> contents = new ArrayList<>();
        List<RecoveredEntry> entries = new ArrayList<>();
        for (int index = 1; index <= 300; index++) {
            byte[] bytes = sparse(random.nextInt(1500));
            long handle = rig.storage.group(1).append(index, 1, 0, new Packer().pack(bytes, 0, bytes.length));
            contents.add(bytes);
            entries.add(new RecoveredEntry(index, 1, 0, handle, bytes.length));
            if (random.nextBoolean()) rig.settle();
            assertArrayEquals(bytes, (byte[]) rig.read(1, entries.getLast()));
        }
        Rig next = rig.restart(_ -> {});
        assertEquals(entries, next.storage.group(1).takeRecovered());
        assertArrayEquals(contents.toArray(), next.readAll(1, entries).toArray());
    }
}
