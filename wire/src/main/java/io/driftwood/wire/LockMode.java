package io.driftwood.wire;

/** How a {@link Op#PREPARE} locks an object (X5). */
public enum LockMode implements Coded {
    SHARED(0),
    EXCLUSIVE(1),
    /**
     * Exclusive, for a transaction that unlinks something and makes nothing. Its before-image may pass the shard's limit by
     * a little, or a full heap could not be emptied.
     */
    TO_UNLINK(2);

    private static final LockMode[] BY_CODE = values();

    private final int code;

    LockMode(int code) {
        this.code = code;
    }

    /** It was once a bool, so any other byte is exclusive. */
    public static LockMode read(Reader in) {
        int code = in.u8();
        return code < BY_CODE.length ? BY_CODE[code] : EXCLUSIVE;
    }

    @Override
    public int code() {
        return code;
    }
}
