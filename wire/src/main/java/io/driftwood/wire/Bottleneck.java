package io.driftwood.wire;

/** A1: why a shard grants a session less credit than it wants. */
public enum Bottleneck implements Coded {
    NONE(0, "this program's own loop"),
    LOOP(1, "its leader's loop"),
    LOG(2, "its disks, or the links between its members"),
    NETWORK(3, "the way to its leader and back, through the network and the loops at both ends"),
    COLLECTOR(4, "the collector, which must mark the references that this program cuts");

    private static final Codes<Bottleneck> CODES = Codes.of(Bottleneck.class);

    private final int code;
    private final String description;

    Bottleneck(int code, String description) {
        this.code = code;
        this.description = description;
    }

    public static Bottleneck read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    /** What a program's calls to the shard are waiting for, if they wait. */
    public String description() {
        return description;
    }
}
