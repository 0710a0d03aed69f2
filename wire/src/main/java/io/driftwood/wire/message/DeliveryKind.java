package io.driftwood.wire.message;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.TransactionId;

/** What a transaction's home shard has to tell another shard (X2, X6). A delivery is its kind, and then what is shown. */
public enum DeliveryKind implements Coded {
    /** {@code blank:i64 image}: a new object. */
    OBJECT(0),
    /** {@code program:i32 number:i64} */
    COMMIT(1),
    /** {@code program:i32 number:i64} */
    ABORT(2);

    private static final Codes<DeliveryKind> CODES = Codes.of(DeliveryKind.class);
    private final int code;

    DeliveryKind(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    public static DeliveryKind read(Reader in) {
        return CODES.read(in);
    }

    /** Checks the delivery at the reader's position, moves past it, and returns its kind. */
    public static DeliveryKind skip(Reader in) {
        DeliveryKind kind = read(in);
        in.skip(kind == OBJECT ? Long.BYTES : TransactionId.BYTES);
        if (kind == OBJECT) ObjectLayout.skip(in);
        return kind;
    }
}
