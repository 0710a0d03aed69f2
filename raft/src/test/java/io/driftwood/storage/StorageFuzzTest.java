package io.driftwood.storage;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs on its seeds as an ordinary test. To search for new inputs, set {@code JAZZER_FUZZ=1} and name one method. */
class StorageFuzzTest {
    private static final Rig USED = used();

    private static Rig used() {
        var rig = new Rig();
        rig.storage.putRecord("identity", new byte[40], () -> {});
        for (int round = 0; round < 6; round++) {
            rig.append(1, 8);
            rig.append(2, 3);
            rig.checkpoint(1 + round % 2, 6);
        }
        rig.append(2, 5);
        return rig;
    }

    static Stream<byte[]> seeds() {
        var random = new SplittableRandom(1);
        return IntStream.range(0, 200).mapToObj(i -> {
            byte[] seed = new byte[i];
            random.nextBytes(seed);
            return seed;
        });
    }

    /** However the files are mangled, the node starts, and what it recovers is what it wrote. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void recovery(byte[] script) {
        Rig next = USED.restart(disk -> {
            for (Reader in = Reader.of(script);
                    in.remaining() >= 8 && !disk.list().isEmpty(); ) mangle(disk, in);
        });
        next.checkRecovered();
        next.append(3, 2);
        next.restart(_ -> {}).checkRecovered();
    }

    private static void mangle(MemoryDisk disk, Reader in) {
        List<String> names = disk.list();
        String name = names.get(in.u8() % names.size());
        byte[] target = Objects.requireNonNull(disk.files().get(name));
        byte[] other = Objects.requireNonNull(disk.files().get(names.get(in.u8() % names.size())));
        int at = in.u16() % target.length;
        int from = in.u16() % other.length & -64;
        int value = in.u8();
        switch (in.u8() % 8) {
            case 0 -> disk.files().remove(name);
            case 1 -> disk.files().put(name, Arrays.copyOf(target, at + 1));
            case 2 -> disk.files().put(name, other.clone());
            case 3 -> Arrays.fill(target, at, Math.min(target.length, at + value), (byte) 0);
            case 4 -> { // a misdirected write
                int length = Math.min(value * 64, Math.min(other.length - from, target.length - (at & -64)));
                System.arraycopy(other, from, target, at & -64, length);
            }
            default -> target[at] = (byte) value;
        }
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void summary(byte[] bytes) {
        try {
            GroupMetadata.decode(Reader.of(bytes));
        } catch (MalformedException expected) {
            // the only way in which a decoder may fail
        }
    }
}
