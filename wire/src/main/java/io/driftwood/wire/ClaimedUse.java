package io.driftwood.wire;

/**
 * X9: what a claimant means to do with one object. Claimants whose uses don't clash share a turn, so adders never queue behind each
 * other, nor behind a reader of another field.
 *
 * @param longsRead a {@link #bit} for each long that it reads
 * @param longsAdded the same for those that it adds to
 */
public record ClaimedUse(boolean writes, int longsRead, int longsAdded) {
    /** Fields that are this far apart count as one, which can only make a claimant wait when it need not. */
    public static final int BITS = 16;

    /** In place of a claim's life: the longest, and while it lasts, one {@link Op#IGNORE_CLAIMS} does not get a write past it. */
    public static final int FIRM = 0xFFFF;

    public static final int FIRM_SINCE_PROTOCOL = 10;

    private static final int ALL = (1 << BITS) - 1;

    public static final ClaimedUse READ = new ClaimedUse(false, ALL, 0);
    public static final ClaimedUse WRITE = new ClaimedUse(true, ALL, ALL);

    /** It reads only references or bytes. */
    public static final ClaimedUse READ_NO_LONG = new ClaimedUse(false, 0, 0);

    /** X12: a table has only one long, so the bits stand for classes of its keys. Who has lost at one key then holds up few others. */
    public static ClaimedUse readOfKey(int keyHash) {
        return readOf(Math.floorMod(keyHash, BITS));
    }

    public static ClaimedUse writeOfKey(int keyHash) {
        return addTo(Math.floorMod(keyHash, BITS));
    }

    public static ClaimedUse readOf(int longField) {
        return new ClaimedUse(false, bit(longField), 0);
    }

    public static ClaimedUse addTo(int longField) {
        return new ClaimedUse(false, 0, bit(longField));
    }

    private static int bit(int longField) {
        return 1 << (longField & (BITS - 1));
    }

    public ClaimedUse and(ClaimedUse other) {
        return new ClaimedUse(writes || other.writes, longsRead | other.longsRead, longsAdded | other.longsAdded);
    }

    public boolean clashesWith(ClaimedUse other) {
        return writes || other.writes || (longsRead & other.longsAdded) != 0 || (longsAdded & other.longsRead) != 0;
    }

    public static ClaimedUse decode(Reader in) {
        return switch (in.u8()) {
            case 0 -> READ;
            case 1 -> WRITE;
            case 2 -> new ClaimedUse(false, in.u16(), in.u16());
            default -> throw new MalformedException("unknown use of a claimed object");
        };
    }

    public void encode(Writer out) {
        if (writes) out.u8(1);
        else if (equals(READ)) out.u8(0);
        else out.u8(2).u16(longsRead).u16(longsAdded);
    }
}
