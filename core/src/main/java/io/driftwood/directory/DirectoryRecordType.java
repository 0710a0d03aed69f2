package io.driftwood.directory;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;

/** The first byte of a {@link DirectoryRecord}. */
enum DirectoryRecordType implements Coded {
    ADOPT_CLUSTER(0),
    SET_MAP(1),
    ADD_PROGRAM(2),
    EXPIRE_PROGRAM(3),
    SET_LEASE(47),
    BEGIN_CYCLE(4),
    COMPLETE_CYCLE(5),
    SKIP_CYCLES(10),
    SKIP_PROGRAMS(11),
    ADVANCE_FOUNDING(20),
    SET_SILENCES(30),
    AWAIT_REPORTS(35);

    private static final Codes<DirectoryRecordType> CODES = Codes.of(DirectoryRecordType.class);

    private final int code;

    DirectoryRecordType(int code) {
        this.code = code;
    }

    static DirectoryRecordType read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
