package io.driftwood.wire;

/** What {@link Op#GET_MOVE} finds: how a migration has ended, by its source's record. */
public enum MoveOutcome implements Coded {
    UNDER_WAY(0),
    /** The object went to the destination. It may have gone on since. */
    MADE(1),
    /** The destination had no room. */
    NO_ROOM(2),
    /** The destination did not answer. */
    CALLED_OFF(3),
    /** So many moves have failed since that the source no longer knows. */
    FORGOTTEN(4);

    private static final Codes<MoveOutcome> CODES = Codes.of(MoveOutcome.class);

    private final int code;

    MoveOutcome(int code) {
        this.code = code;
    }

    public static MoveOutcome read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
