package io.driftwood.platform;

/** When frames travel through relay groups (N1). Only tests and experiments choose: users get {@link #MEASURED}. */
public enum Grouping {
    MEASURED,
    NEVER,
    ALWAYS,

    /** Frames go direct, and packets are saved as in a large, busy cluster on a quick network (N8). */
    THRIFTY
}
