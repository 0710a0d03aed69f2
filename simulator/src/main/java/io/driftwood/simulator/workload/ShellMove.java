package io.driftwood.simulator.workload;

/** What a program can do in one turn of the shell game. */
enum ShellMove {
    ALLOCATE,
    RING,
    LOCAL_RING,
    GET,
    READ,
    SET,
    SWAP,
    GET_ROOT,
    SWAP_ROOT,
    SEND,
    RECEIVE,
    ISSUE,
    REDEEM,
    MIGRATE,
    GROW,
    PROBE,
    DROP,
    /** The rest are transactions, as RING is. This one stores a new ring in a field, a root or a channel. */
    HANG,
    /** Puts a new ring between a shell and what it pointed to, as a replan does. */
    WRAP,
    /** Two fields, or a field and a root, change places. */
    EXCHANGE,
    /** Takes a reference out of a field and sends it. */
    FORWARD,
    /** Writes to two shells unread, and is often turned down by its home. */
    OVERWRITE
}
