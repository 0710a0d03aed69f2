import io.driftwood.client.Ref;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import java.util.stream.LongStream;

/** What {@code YardLoad} stores with the release of disk format 2, and {@code YardCheck} reads back with this build. */
public final class Yard {
    /** With pages of 4, a list this long has three branches. */
    static final int SPARSE_SIZE = 9000;

    static final int SPARSE_STEP = 499;

    /** The two releases after it allowed fewer long fields than either of these. */
    static final int MANY_LONGS = 1 << 17;

    static final int MOST_LONGS = (1 << 18) - 1;

    public sealed interface Cargo {}

    /** It has a field of each kind that the release had. */
    public record Crate(
            long number, Handle<Cargo> beside, String notes, int weight, Ref list, boolean isCold, byte[] seal, double price)
            implements Cargo {
        static Crate of(long number, Handle<Cargo> beside, Ref list) {
            String notes = "é".repeat((int) (number % 300));
            byte[] seal = {(byte) 0xFF, (byte) number};
            return new Crate(number, beside, notes, (int) -number, list, number % 2 == 0, seal, number / 8.0);
        }
    }

    @HeapName("tank")
    public record Tank(long litres) implements Cargo {}

    /** These are removed as soon as they are put, which leaves holes in the map's buckets. */
    static boolean isRemoved(long number) {
        return number % 10 == 9;
    }

    /** The empty key, the longest, and some with zero bytes are among them. */
    static String key(long number) {
        if (number == 4) return "\0".repeat(1024);
        return number == 0 ? "" : number == 1 ? "k".repeat(1024) : number == 2 ? "a\0b" : "cråte " + number;
    }

    static long[] longs(int count) {
        return LongStream.range(0, count).toArray();
    }
}
