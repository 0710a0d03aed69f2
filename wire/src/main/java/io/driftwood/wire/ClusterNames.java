package io.driftwood.wire;

/** What a cluster may be called. Programs must be able to give every name that a node takes. */
public final class ClusterNames {
    /** For the message that refuses a name. */
    public static final String RULE = "up to 64 letters, digits, dots, dashes and underscores";

    private ClusterNames() {}

    public static boolean isValid(String name) {
        return name.matches("[A-Za-z0-9._-]{1,64}");
    }
}
