package io.driftwood.wire;

/** How a shard begins its refusal of an operand that does not suit an object's shape. A program tells by that which operand it was (X8). */
public final class Misfits {
    private Misfits() {}

    public static String noRef(long object, int field) {
        return noField(object, "reference", field);
    }

    public static String noLong(long object, int field) {
        return noField(object, "long", field);
    }

    public static String noBytes(long object, int field) {
        return noField(object, "byte", field);
    }

    private static String noField(long object, String kind, int field) {
        return Refs.format(object) + " has no " + kind + " field " + field + ": it has ";
    }

    public static String noTable(long object) {
        return Refs.format(object) + " is not a table";
    }
}
