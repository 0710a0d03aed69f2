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

    static BadArgumentException rootIsSet(String name) {
        return new BadArgumentException("the root '" + name + "' is set already, and what hangs from it would be lost."
                + " Use getRoot to find that, or replaceRoot to let it go");
    }
}
