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
    DROP
}
