package io.driftwood.platform;

/** When frames travel through relay groups (N1). Only tests and experiments choose: users get {@link #MEASURED}. */
public enum Grouping {
    MEASURED,
    NEVER,
    ALWAYS
}
