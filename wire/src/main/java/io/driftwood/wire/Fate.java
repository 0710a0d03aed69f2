package io.driftwood.wire;

/** What {@link Op#GET_FATE} finds. */
public enum Fate implements Coded {
    /** It was turned down, or had not run when its program was fenced. */
    NO_EFFECT(0),
    DONE(1),
    /** The shard can't say: it may have had to drop that program's replies, or has not fenced it. */
    FORGOTTEN(2);

    private static final Codes<Fate> CODES = Codes.of(Fate.class);

    private final int code;

    Fate(int code) {
        this.code = code;
    }

    public static Fate read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
