package io.driftwood.client;

/** The named root that is the library's own. */
public final class Roots {
    /** The heap's declarations. Were it removed, types would be numbered afresh, and objects read as others than they are. */
    public static final String TYPES = "driftwood/types";

    private Roots() {}

    static String checkNotReserved(String name) {
        if (name.equals(TYPES))
            throw new BadArgumentException("the root '" + name
                    + "' is reserved: it says what type each object has, and only Schema.declare changes it");
        return name;
    }
}
