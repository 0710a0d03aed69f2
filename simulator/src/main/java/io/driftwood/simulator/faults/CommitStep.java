package io.driftwood.simulator.faults;

/** The messages of a commit and a delivery. */
public enum CommitStep {
    PREPARE,
    VOTE,
    COMMIT,
    /** The home's answer to the program. */
    OUTCOME,
    ABORT,
    DELIVER,
    DELIVER_ACK,
    INQUIRE
}
